# Bug 2517: a range was assumed of a server that last reported in maintenance

Found by an independent test of the fix of bug 2440, with real processes.

**How it showed.** `max(m) > 1200` stood, over series in a range of 0 to 1,000. In maintenance a server's `m` went to 1,500, and 8 s later it died. When the window ended, the answer was [100, 1000] and clear.

**Cause.** No query compares the series of a server in maintenance. But `ComparedSeries` left such servers out, so they were never marked as uncompared.

**Fix.** They are marked like any other server that reports with no such query. The first whole report after the window clears the mark.

**Test.** `UncheckedRangeTest.seriesAreComparedAgainOnlyAfterMaintenance` failed before.

**Cost.** If a server reported in maintenance and is missing when that ends, its series have no assumed range until it is back. Gauges keep theirs. The start and the end of a window each write marks to the catalog.
