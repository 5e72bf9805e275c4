# Bug 2036: servers that returned from maintenance were not known as holders

**Partly open.** If servers restarted in maintenance, a tolerance covers them while their windows fill after it, even if they have most of the series. So a rate stays usable at the value that it had without them. Select the servers by a label of their own, as in `sum(rate(requests_total{pool="web"}[1m]))`.

Found by an independent test of the fixes of bugs 1743 and 1758.

**How it showed.** After a maintenance with a restart, `absent_over_time(db_up[30s])` paged while the series was there, and a rate of 300 was usable at 100.

**Cause.** `Holders` learns of holders from counts that fall as members go missing, and these servers were already missing when they became members again. `RestingHolders` forgot them as their maintenance ended.

**Fix.** `RestingHolders` keeps them while they are `warming_up`, so `absent_over_time` does not fire. For values, `Holders` would have to carry its counts across a maintenance. That was not tried.

**Test.** `absent-after-maintenance.test`. `QueryScriptsTest.aToleranceIsOfTheHoldersAfterMaintenance` is expected to fail.

**Cost.** Series that do not return after such a restart are reported only once the window has filled.
