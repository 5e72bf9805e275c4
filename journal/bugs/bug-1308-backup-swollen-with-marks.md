# Bug 1308: a backup just after a declaration could be too large to restore

Found by a test of the operator's tools, with real processes.

**How it showed.** With 60,000 silent sources and heaps of 512 MB, four declarations took a backup from 4.5 MB to 66 MB, which that cluster refused to restore. After ten, taking one ran out of memory. No release had it.

**Cause.** Since the fix of 1065 each source has four marks for a newly declared range until it is heard, and a backup had an entry for each mark.

**Fix.** Sources that have the same marks share an entry, 500 at a time.

**Test.** `RandomBackupsTest.aBackupGrowsLittleWhileAFleetHasYetToBeHeardUnderNewRanges`.

**Cost.** The list `outliers` of a backup, and the command `RestoreOutliers`, have another form. Both are new in version 6, which is unreleased, and the earlier form is not read.

**The first case again.** After ten declarations the backup had 5.5 MB, and was restored.

**Attack.** 60,000 listed sources and 30 declarations gave a backup of 8.5 MB, whose marks outlasted a restart and two restores.
