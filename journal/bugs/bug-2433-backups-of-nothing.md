# Bug 2433: a coordinator saved an empty backup at each restart

Shown on real processes by an independent test of the fix of [bug 1602](bug-1602-most-disks-are-old.md). One that was given members of different ensembles left 13 in 40 s.

**Cause.** It saved its copy whenever it gave up its catalog, even before it had read any.

**Fix.** A copy with no revision is not saved.

**Test.** `LostCatalogTest.aCoordinatorThatHasReadNothingSavesNoBackup`.

**Cost.** None.
