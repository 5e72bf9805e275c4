# Bug 1703: a restore left out a server, and a sum of 960 was bounded at 10

Shown on real processes by an independent test of the operator's tools.

**Cause.** The restore skipped an id that another zone had enrolled first, and reported success.

**Fix.** A new command, `RestoreZone`, takes the id back, and fails if there is no room. The old command keeps its effect, so stored logs replay as before.

**Test.** `FleetTest.aRestoreTakesBackAnIdThatAnotherZoneHasEnrolled`.

**Cost.** A server that has really changed zone since the backup must be retired once.
