# Bug 5301: a hung disk stopped every page

Found by an independent test of paging. The disk under the catalog and `state_dir` hung. Answers said `firing`, and nothing was posted.

**Cause.** `Alerting.look` synced the file of pages before it gave the senders their snapshot.

**Fix.** The file is saved on its own thread (`DiskWork`). A look waits for a save for a second, and not at all while an earlier one hangs.

**Cost.** While the disk hangs, a page outlasts a restart only at the other coordinators and in Alertmanager.

**Test.** `DiskWorkTest`. No test shows that `Alerting` saves through it.
