# Bug 2110: after a restart, any old maintenance silenced `LeewayAlertUnknown`

Found by an independent test of the fixes of pages.

**How it showed.** An alert with no series stopped paging as unknown when its coordinator restarted, while an unrelated server was in maintenance.

**Cause.** The fix of bug 1758 dated both the maintenance and the loss of data from the coordinator's start, so they seemed to have begun together.

**Fix.** A maintenance whose start the coordinator did not see excuses only an alert that has no members.

**Test.** `OwnAlertsTest.aMaintenanceOlderThanTheCoordinatorExcusesOnlyALackOfMembers`.

**Cost.** After a restart, an alert whose only series are on a server in maintenance can page as unknown.
