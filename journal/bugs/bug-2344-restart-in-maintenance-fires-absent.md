# Bug 2344: a coordinator that restarts during a maintenance fires that server's `absent`

**Partly open.** The `absent` of a server in maintenance can fire after a coordinator restarts, if the cluster has no Alertmanager, the window has only just begun, or another server's began with it and has ended. Restart coordinators outside the window, or silence that rule.

Shown on real processes by an independent test of alerts.

**Cause.** `RestingHolders` was only in each coordinator's memory.

**Fix.** Coordinators that post alerts already record in the catalog one server whose maintenance took each alert's data. `RestingHolders` starts from that record.

**What was rejected.** To suspect every server in maintenance would hide a true absence behind any unrelated window.

**Tests.** `absent-in-maintenance-through-a-restart.test`. `QueryScriptsTest.anAbsentStaysUnknownThroughARestartInMaintenance` has no such record, and is expected to fail.

**Cost.** The record is of a whole alert, so after a restart it excuses each of its `absent`s that then has no series.
