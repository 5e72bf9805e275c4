# Bug 1314: a load stripped a retired server that the last release's backup had restored

Found by a test of the fix of 1302, with real processes.

**How it showed.** A backup of bbc28c73 had a listed server that was retired. After its restore, loading the unchanged inventory took away the server's own label and limit, and a sum by that label was bounded without it.

**Cause.** That release saves such a server's whole entry as the inventory's. So nothing of it seemed to be its agent's, and a load replaced it all.

**Fix.** An entry of the inventory that names metrics is restored as a retired server, which the inventory expects with no labels until its next load.

**Test.** `RandomBackupsTest.aRetiredSourceOfAnEarlierReleaseKeepsItsOwnLabelsAndLimitsThroughALoad`.

**Cost.** Until that load, any zone may enrol that server, whatever its pins, which is [bug 1341](bug-1341-old-backup-loosens-pins.md). So load the inventory after such a restore.

**The first case again.** The server kept its label through the load.

**Attack.** Labels and limits outlasted repeated restores, a second backup and loads.
