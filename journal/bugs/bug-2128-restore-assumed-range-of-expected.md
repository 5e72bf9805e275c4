# Bug 2128: after a restore, a server of the backup's inventory was assumed in range

Shown on real processes by an independent test of the fix of bug 1710. The server enrolled after the backup, was heard at 5000, and fell silent. The restored maximum was at most 100.

**Cause.** A restore left only the enrolled and the retired servers' ranges unchecked.

**Fix.** It does so for the inventory's too.

**Test.** `RandomBackupsTest.aBackupRestoresToTheSameState` expects their marks.

**Cost.** Such a server has an open range until it is heard.
