# Bug 5453: two backups were mixed

Found by an independent test of the disks. Both restores exited with 0. A server stayed in a maintenance that had ended, so a sum was a bounded 1 and not 501.

**Cause.** A restore only adds, and only differing queries refused a second one.

**Fix.** The catalog records the cluster and the revision of the backup that a restore began with, and whether it has added anything. If so, any other backup is refused. A digest of the file was not used, since the manual has the operator edit a file between two tries.

**Cost.** To change backups the operator must empty the catalog again. A cluster that was restored takes no later backup of itself.

**Test.** `RestoreTest.aSecondBackupIsNotMixedWithTheFirst`.
