# Bug 6150: the steps of windows were in no backup

Found by a review of admitted faults. Up to 35 days of an SLO's steps, which cannot be computed again, went with the coordinators' disks. After a restore a rule went only by the time since.

**Fix.** `leeway backup` copies the steps to a second file, in parts that any coordinator can give (`StepParts`). A restore stores them at any coordinators before the catalog, and the others fetch them as after a lost disk.
The catalog's file has each hidden query's date, so a step that is neither in that file nor in a folder is lost, and ends no page. Only the time since the backup is a gap. [The design](../whole-backups.md) says why.

**Cost.** Every backup copies all steps, which is up to 12 GB. Restored steps are kept for 36 days more. A spike between the backup and the loss of all folders is in a gap, which a tolerance may cover.

**Tests.** `StepFilesTest.aBackupInPartsGivesEveryStepToAnEmptyFolderOnceHoweverOftenItIsRestored`, `KeeperTest.aBackupsStepsOnOneNewDiskFillTheWindowAndTheTimeSinceIsAGap` and `BackupCommandTest`.
