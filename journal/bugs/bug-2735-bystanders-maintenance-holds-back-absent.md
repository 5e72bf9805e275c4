# Bug 2735: an unrelated maintenance held back the page of series that went as it began

Found by an independent test of restarts and restores, with real processes. It was the stated cost of [bug 1758](bug-1758-maintenance-pages.md).

**Cause.** Every server whose maintenance began at the beat at which the series went was taken for their holder.

**Fix.** Such a server no longer counts if its relay does not show that it had them, and a server in service is found to have lost them at that beat (`FormerHolders`).

**Test.** `QueryScriptsTest.anAbsentFiresThoughAnotherServerEntersMaintenanceAsItsSeriesGo` failed before.

**Cost.** The relays are then asked once about each member, and the alert is unknown for the beats that this takes.
