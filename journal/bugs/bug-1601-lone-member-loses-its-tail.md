# Bug 1601: a lone member served without an acknowledged query after one flipped bit

**Partly open.** A catalog of one member serves from an old copy of its folder if every coordinator has restarted with an old or emptied `state_dir` too, as when their one host is rolled back. Run three members, and restore only with `leeway restore`.

Shown on real processes by an independent test of the catalog's storage.

**Cause.** The log alone cannot tell a torn last record from one that was damaged after it was acknowledged.

**Fix.** A lone member syncs its last zxid to a second file before it acknowledges, and refuses to start on a shorter history. An old copy of the whole folder is, byte for byte, that of a member which was stopped then, so the member cannot tell.
The coordinators can, and then none serves: see [bug 1602](bug-1602-most-disks-are-old.md), which also shows why nothing can be done once they have forgotten too.

**Test.** `BadDisksTest.aSingleMemberDoesNotServeWithoutAnAcknowledgedWrite` and `RollbackTest`. `MembershipTest.aLoneMemberNoticesAnOldFolder` is expected to fail.

**Cost.** A lone member syncs twice for each commit. It was not measured.
