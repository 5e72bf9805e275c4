# Bug 1603: a copy of one member's folder that had run elsewhere erased the two good ones

Shown on real processes by an independent test of the catalog's storage.

**Cause.** The copy kept its catalog's id and gained epochs, so it won the next election.

**Fix.** A folder is locked and records its ensemble, and a member does not vote on another ensemble's. Demanding the same id and exactly the same list was tried first, but refused a peer's copy and a member's new address. **Open** for a copy that ran under mostly the same addresses, or under an earlier release.

**Test.** `BadDisksTest.aCopyThatHasRunByItselfErasesNothing`.

**Cost.** Changing most addresses at once needs a file to be deleted.
