# Bug 2432: reading a new catalog erased a coordinator's position in the real one

Shown on real processes by an independent test of the fix of [bug 1602](bug-1602-most-disks-are-old.md). A member with `bootstrap` came up once on an empty folder, and then on an old one, which was served.

**Cause.** There was one file, for whichever catalog was read last.

**Fix.** Each catalog has its own.

**Test.** `RollbackTest.aWitnessRemembersAfterItHasReadAnotherCatalog`.

**Cost.** About 100 bytes stay for each catalog ever read. A restarted coordinator takes one more round trip to connect, since it must first learn which catalog it has reached.
