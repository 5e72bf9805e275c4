# Bug 2734: a restore pages the `absent` of a server in maintenance

**Mended.** A backup has the [profiles](../profiles.md). The rest of this entry was written while it was open.

Found by an independent test of restarts and restores, with real processes.

**Cause.** A backup has the window, but not the catalog's record of which server explains the absence. The relay's record went with its restart.

**Why it stays.** No fix was tried in code. After such a restore nothing shows that the server ever had the series, so only a new format of backups can mend it. To count every server in maintenance would hide a missing job behind any window.

**Test.** `QueryScriptsTest.anAbsentIsUnknownIfItIsPutAgainAsByARestoreAfterARestartOfRelays` is expected to fail.
