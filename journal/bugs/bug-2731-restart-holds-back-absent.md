# Bug 2731: after a coordinator's restart, a former holder in maintenance held back a true `absent`

Found by an independent test of restarts and restores, with real processes. The fix of [bug 2531](bug-2531-edit-in-maintenance-fires-absent.md) brought it in.

**How it showed.** One server was in maintenance. The only other with the series lost it while the coordinator was down. The `absent` was unknown until the window ended.

**Cause.** That of [bug 2630](bug-2630-former-holders-hold-back-an-absent.md). Its fix was not enough, since a relay recorded no loss of series that fell between two of its sessions.

**Fix.** A relay compares a server's first report of a session with its last of the one before.

**Test.** `QueryScriptsTest.anAbsentFiresIfItsLastHolderLostItsSeriesDuringARestartOfTheCoordinators` failed before.

**Cost.** Two look-ups for each server and question, at the start of a session.
