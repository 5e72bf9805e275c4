# Bug 1309: a range that was narrowed during a server's maintenance was assumed of its series

Found by a test of the core, with real processes.

**How it showed.** A server's series was at 900, and its alert fired. During its maintenance the metric's maximum was lowered to 500, and it was then paused. When the window ended the interval stopped at 500, and the alert was clear over all.

**Cause.** The fix of 1065 takes a server to have been heard under a range once it has given all that was asked of it. Nothing is asked of one in maintenance.

**Fix.** Its report clears no mark until its maintenance is over. The comparison of its gauge still counts for queries of gauges.

**Test.** `OutlierTest.aRangeThatIsNarrowedDuringMaintenanceIsNotAssumedOfSeriesUntilTheyAreHeard`.

**Cost.** If such a server does not return, its queries of series are open on that side.

**What stays an assumption.** Series that no query asks for are never heard, under the old range or the new. A query that is put after their server has fallen silent assumes the declared range of them, as it does of any that were never heard outside it.

**The first case again.** The answer was open above, and the alert unknown.

**Attack.** Seven histories of maintenance, each also with a failover and a restart, left the answer open. A fresh read did not, which is [bug 1317](bug-1317-fresh-read-checks-every-range.md).
