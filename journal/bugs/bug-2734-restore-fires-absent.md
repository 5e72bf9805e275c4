# Bug 2734: a restore pages the `absent` of a server in maintenance

**Open.** A restore pages the `absent` of a server in maintenance, if its zone has changed or restarted its relay since the window began. Silence that rule before you restore.

Found by an independent test of restarts and restores, with real processes.

**Cause.** A backup has the window, but not the catalog's record of which server explains the absence. The relay's record went with its restart.

**Why it stays.** No fix was tried in code. After such a restore nothing shows that the server ever had the series, so only a new format of backups can mend it. To count every server in maintenance would hide a missing job behind any window.

**Test.** `QueryScriptsTest.anAbsentIsUnknownIfItIsPutAgainAsByARestoreAfterARestartOfRelays` is expected to fail.
