# Bug 1601: a lone member served without an acknowledged query after one flipped bit

Shown on real processes by an independent test of the catalog's storage.

**Cause.** The log alone cannot tell a torn last record from one that was damaged after it was acknowledged.

**Fix.** A lone member syncs its last zxid to a second file before it acknowledges, and refuses to start on a shorter history. **Open** for an old copy of the whole folder.

**Test.** `BadDisksTest.aSingleMemberDoesNotServeWithoutAnAcknowledgedWrite`.

**Cost.** A lone member syncs twice for each commit. It was not measured.
