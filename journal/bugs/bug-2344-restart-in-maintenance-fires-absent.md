# Bug 2344: a coordinator that restarts during a maintenance fires that server's `absent`

**Mended.** [Profiles](../profiles.md) keep who had the series, and when each maintenance began, in the catalog. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of alerts.

**Cause.** `RestingHolders` was only in each coordinator's memory.

**Fix.** Coordinators that post alerts already record in the catalog one server whose maintenance took each alert's data. `RestingHolders` starts from that record.
It also asks the server's relay, as for [bug 2351](bug-2351-series-that-go-before-maintenance.md). If the alert has a row, a server counts only if it had the series until that row began, so a restart holds back no true page.

**What was rejected.** To suspect every server in maintenance would hide a true absence behind any unrelated window.

**Tests.** `absent-in-maintenance-through-a-restart.test`, `absent-of-last-holders.test`, `absent-after-a-resting-holder.test` and `QueryScriptsTest.anAbsentStaysUnknownThroughARestartInMaintenance`. `aSilentHoldersAbsentStaysUnknownThroughARestartOfRelaysAndCoordinators` has neither record, and is expected to fail.

**Cost.** While a selected server is in maintenance, a new `absent` that has no series is unknown until that server's relay replies, which takes a beat, and for at most 15 s. The catalog's record is of a whole alert, so after a restart it excuses each of its `absent`s that then has no series.
