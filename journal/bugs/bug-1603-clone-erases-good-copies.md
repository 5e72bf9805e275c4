# Bug 1603: a copy of one member's folder that had run elsewhere erased the two good ones

**Partly open.** A copy of a member's folder that went through `accept-loss` elsewhere at the same addresses, or that ran under an earlier release, can erase the good copies if it is put back. Never put a copy back: start the member with an empty folder.

Shown on real processes by an independent test of the catalog.

**Cause.** The copy kept its catalog's id and gained epochs, so it won the next election.

**Fix.** A folder is locked and records its ensemble, and a member does not vote on another ensemble's. Demanding the same id and exactly the same list was tried first, but refused a peer's copy and a member's new address.
That left copies that ran at the same addresses. So each epoch now has a random id and notes where it began (`Ancestry`), and a history that has passed a majority's transaction without it is a stranger's.
A history that has come through an accepted loss may rightly lack that transaction, so it is exempt.

**Test.** `BadDisksTest.aCopyThatHasRunByItselfErasesNothing` and `MembershipTest.aCopyThatHasRunAtTheSameAddressesErasesNothing`. `aCopyThatAcceptedALossElsewhereErasesNothing` is expected to fail.

**Cost.** Changing most addresses at once needs a file to be deleted. Each member syncs one small file after an election.
