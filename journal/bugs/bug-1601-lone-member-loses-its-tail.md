# Bug 1601: a lone member served without an acknowledged query after one flipped bit

**Fixed** wherever one relay outlasts the rollback: see [relays as witnesses](../relays-as-witnesses.md). The rest is [what no design can see](../../docs/guarantees.md#what-no-design-can-see).

Shown on real processes by an independent test of the catalog's storage.

**Cause.** The log alone cannot tell a torn last record from one that was damaged after it was acknowledged.

**Fix.** A lone member syncs its last zxid to a second file before it acknowledges, and refuses to start on a shorter history. An old copy of the whole folder is, byte for byte, that of a member which was stopped then, so the member cannot tell.
The coordinators can, and then none serves: see [bug 1602](bug-1602-most-disks-are-old.md).

**Test.** `BadDisksTest.aSingleMemberDoesNotServeWithoutAnAcknowledgedWrite` and `RollbackTest`. `WitnessesTest` and `MembershipTest.aPositionThatWasKeptElsewhereShowsALoneMembersOldFolder` have only a relay left.

**Cost.** A lone member syncs twice for each commit. It was not measured.
