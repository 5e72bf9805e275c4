# Bug 1602: old disks on most members lose acknowledged writes without a warning

**Fixed** wherever one relay outlasts the rollback: see [relays as witnesses](../relays-as-witnesses.md). The rest is [what no design can see](../../docs/guarantees.md#what-no-design-can-see).

Shown on real processes by an independent test of the catalog.

**Cause.** Those who knew better threw their knowledge away. A coordinator that noticed exited, which erased the last copy, and served the old catalog once its unit had restarted it. A member with the writes dropped them for any leader of a later epoch.

**Fix.** Whoever has seen a write is a witness, and keeps what it has.

- A coordinator that finds most members without an entry that it has read sets a `RollbackMark` in the catalog. No coordinator uses a marked catalog until the operator accepts the loss.
- A coordinator keeps its position in `state_dir`, so it is a witness after a restart too.
- A coordinator that gives up its catalog saves its copy as a backup, and does not exit until that is on disk.
- A member copies its files aside before it takes a history that lacks its last commit (`KeptHistories`). That holds for a member that has not restarted, whose leader's machine may have been rolled back.

**Rejected.** A witness could write its copy back by itself. But a coordinator that started meanwhile may have acknowledged other writes under the same revisions, and of two witnesses the one that lags may be first. So a person chooses.
One member could stop the others when they lack its writes. But "two were rolled back and ran on" leaves the same three folders as "one is a copy that ran elsewhere" ([1603](bug-1603-clone-erases-good-copies.md)), and one bad folder must not stop a catalog.

**What cannot be mended.** Take two runs. In one, everything is stopped at some moment and started later. In the other, a write follows that moment, and every disk is then put back to it. All processes start on the same bytes in both,
and must serve in the first, so they serve in the second. A relay that ran throughout is no part of such a run (`MembershipTest.aPositionThatWasKeptElsewhereShowsThatMostFoldersAreOld`).

**What is left.** A position is saved just after its entry is read, so a coordinator that is killed within one sync can forget the last entry. A witness that returns only after others have written and compacted past its position has nothing to compare.

**Test.** `RollbackTest` and `LostCatalogTest.aCoordinatorWithTheLastCopyLeavesABackupThatRestoresIt`.

**Cost.** A catalog that has lost writes gives no answers until the operator acts. A coordinator syncs a small file in the background after entries, and a member writes eight bytes, unsynced, after each commit.
A running member asks its leader's status before it truncates or takes a snapshot. None of these was timed.
A member that is killed just after an election may lack that epoch's ancestry, and a copy is then kept needlessly, with a warning. That happened 3 times in 150 quick kills.
