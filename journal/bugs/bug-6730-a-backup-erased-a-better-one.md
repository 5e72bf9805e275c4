# Bugs 6730 and 6731: a scheduled backup erased a better one

Found by an independent test of the mended backups. A restore broke off at 320 of 2,001 queries. The scheduled backup then replaced the only file with those 320, and exited with 0.
In 6731 a window had lost a few steps. After the loss of every folder, the next backup replaced the only copy of all the others.

**Cause.** An earlier file was kept only if it was of another cluster, and a restore's first command gives the cluster the file's name. Earlier steps were kept only if they lacked none, which is false for a month after any loss.

**Fix.** A backup says whether a restore was unfinished, and such a one replaces only one of its kind. Renaming the earlier file was not chosen, since the restore is run again by the old name.
Refusing every such backup would leave a cluster whose restore was given up with none. A backup of steps says how many are lost, and the earlier file is kept if that has grown.

**Cost.** After a restore that was given up, the operator moves the earlier file away once. Each further loss of steps leaves one more file, and so can a new window over steps that are lost.

**Tests.** `BackupCommandTest.theBackupOfAnUnfinishedRestoreReplacesOnlyOneOfItsKind`, `BackupCommandTest.stepsWithAFurtherLossEraseNoneThatLackedFewer` and `RestoreTest.aBackupSaysWhetherARestoreWasUnfinished`.
