# Bug 1727: recalls of last values silenced a whole zone

Found by an independent test of the limits.

**How it showed.** With eight wide alerts paging and 230 of 500 servers dead, a query of three healthy servers was `zone_silent` at every
beat.

**Cause.** At each beat each coordinator had the relay decode about 830,000 last values, on its one thread.

**Fix.** Queries take turns. Once 256 values of servers have been asked of a zone for an instant, no other query begins to ask.

**Test.** No relay is asked since [last reports](../last-reports.md) are sent once. `ReportTellerTest.theDeathOfASiteIsToldAtAPaceAndEachReportIsPendingUntilItsTurn` limits what a crowd of dead servers costs its link.

**Cost.** Many alerts that lack many servers end their pages over several beats.
