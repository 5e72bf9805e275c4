# Bug 6733: the steps of a repeated restore are not read

Found by an independent test of the mended backups, and still open. The coordinator that had taken a restore's steps was killed, and the restore went on at the other and exited with 0.
The window's steps were then lost, and it was not usable. The restore was run again and exited with 0, but the window had its peak back only once the coordinator was restarted. No answer was wrong.

**Cause.** A restore writes steps to the folder behind the keeper's back. A keeper reads a block once while it is open, and asks its peers again only when they change.

**What a mend needs.** The keeper that takes steps must read its blocks again, and only then have the others ask it. A sign in the catalog would not give that order.

**Test.** `KeeperTest.theStepsOfARestoreThatIsRunAgainFillTheWindow`, which is expected to fail.
