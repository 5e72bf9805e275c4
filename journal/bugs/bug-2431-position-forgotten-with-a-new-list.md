# Bug 2431: a coordinator forgot its position when its list of members was spelt otherwise

Shown on real processes by an independent test of the fix of [bug 1602](bug-1602-most-disks-are-old.md). It then served an old disk.

**Cause.** A position counted only under the same text of `--catalog`, so that one read from a copy of the catalog could not stop the original.

**Fix.** It counts if the ensemble, as the members name it themselves, shares a member with the one that was read.

**Test.** `RollbackTest.aWitnessRemembersWhenItsListOfMembersIsSpeltOtherwise`. `whatWasReadFromACopyElsewhereDoesNotStopTheCatalog` keeps the old rule's purpose.

**Cost.** A copy that runs at one of the original's addresses is taken for the original.
