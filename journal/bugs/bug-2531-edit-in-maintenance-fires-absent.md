# Bug 2531: editing a rule during its holder's maintenance fired its `absent`

**Mended.** [Profiles](../profiles.md) have each job's names, so a new selector finds its holder. The rest of this entry tells of the earlier fix.

Shown on real processes by an independent test of alerts.

**How it showed.** An apply changed a threshold, a `for` and a recording rule. All three rules paged until the window ended.

**Cause.** An edit drops the catalog's record of the holder, and the new revision had never seen the series.

**Fix.** The new revision asks the server's relay, as for [bug 2351](bug-2351-series-that-go-before-maintenance.md). For a question that the server was never asked, the relay goes by the names of its metrics.

**Why the rest stays.** Names say nothing of labels. To count every server that has `up` would hide a missing job behind any window.

**Tests.** `absent-edited-in-maintenance.test`. `QueryScriptsTest.anAbsentIsUnknownIfItsSelectorIsEditedInMaintenance` is expected to fail.

**Cost.** That of [bug 2344](bug-2344-restart-in-maintenance-fires-absent.md).
