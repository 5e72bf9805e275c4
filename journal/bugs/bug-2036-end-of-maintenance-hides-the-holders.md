# Bug 2036: servers that returned from maintenance were not known as holders

Found by an independent test of the fixes of bugs 1743 and 1758.

**How it showed.** After a maintenance with a restart, `absent_over_time(db_up[30s])` paged while the series was there, and a rate of 300 was usable at 100.

**Cause.** `Holders` learnt of holders from counts that fall as members go missing, and these servers were already missing when they became members again. `RestingHolders` forgot them as their maintenance ended.

**Fix.** `RestingHolders` keeps them while they are `warming_up`, so `absent_over_time` does not fire. A server that may have taken series into maintenance, and returns as missing, counts by its [relay's record](bug-2030-holders-that-were-never-seen.md).

**Tests.** `absent-after-maintenance.test` and `QueryScriptsTest.aToleranceIsOfTheHoldersAfterMaintenance`.

**Cost.** Series that do not return after such a restart are reported only once the window has filled.
