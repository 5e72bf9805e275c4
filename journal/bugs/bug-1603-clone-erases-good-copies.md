# Bug 1603: a copy of one member's folder that had run elsewhere erased the two good ones

Shown on real processes by an independent test of the catalog.

**Cause.** The copy kept its catalog's id and gained epochs, so it won the next election.

**Fix.** A folder is locked and records its ensemble, and a member does not vote on another ensemble's. Demanding the same id and exactly the same list was tried first, but refused a peer's copy and a member's new address.
That left copies that ran at the same addresses. So each epoch now has a random id and notes where it began (`Ancestry`), and a history that has passed a majority's transaction without it is a stranger's.
A history that had come through an accepted loss was at first exempt. It need not be: a majority goes on at a loss, so no majority holds what it lacks.

A copy that ran under a release with no ancestry stays out if its epoch is later than the one in which a majority serves. After a restart of everything it cannot be told from a sound member beside an old disk, and wins, as two copies do against one good folder.
Even then nothing is erased: each good member keeps its files aside, and the coordinators refuse the catalog ([bug 1602](bug-1602-most-disks-are-old.md)).

**Test.** `BadDisksTest.aCopyThatHasRunByItselfErasesNothing`, `MembershipTest.aCopyThatHasRunAtTheSameAddressesErasesNothing` and `aCopyThatAcceptedALossElsewhereErasesNothing`, `StatusSurveyTest`,
and `RollbackTest.aMemberThatIsOutvotedKeepsItsWritesInAFolderFromWhichTheCatalogStarts`.

**Cost.** Changing most addresses at once needs a file to be deleted. Each member syncs one small file after an election.
