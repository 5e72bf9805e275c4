# Bug 2110: after a restart, any old maintenance silenced `LeewayAlertUnknown`

Found by an independent test of the fixes of pages.

**How it showed.** An alert with no series stopped paging as unknown when its coordinator restarted, while an unrelated server was in maintenance.

**Cause.** The fix of bug 1758 dated both the maintenance and the loss of data from the coordinator's start, so they seemed to have begun together.

**Fix.** A maintenance whose start the coordinator did not see excuses only an alert that has no members, or one for which the catalog records that a coordinator saw the two begin together. Without that record, a restart made an alert page as unknown if its only series were on a server in maintenance.

**Test.** `OwnAlertsTest.aMaintenanceOlderThanTheCoordinatorExcusesOnlyALackOfMembers` and `OwnAlertsTest.aMaintenanceThatTookAnAlertsDataStillExcusesItAfterARestart`.

**Cost.** Two small writes for each alert that a maintenance leaves without data, and a new command and list in stored version 11. A backup lacks the record.
