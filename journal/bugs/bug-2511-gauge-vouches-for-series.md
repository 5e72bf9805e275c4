# Bug 2511: a gauge vouched for the range of the series of its name

Found by an independent test of the fix of bug 2440, with real processes.

**How it showed.** A server had a gauge `m` of 100 and a series `m{disk="y"}` of 1,500, in a range of 0 to 1,000. Only `max(m)` was registered. After the server died, a new `max(m{disk="y"}) > 1200` was [100, 1000] and clear.

**Cause.** `ComparedSeries` took a server with a gauge to have no series of that name. It also took a query that reads the gauge for a comparison of series.

**Fix.** Any server with inputs may have series of any metric, and only an expression that its agent evaluates compares them.

**Failed attempt.** To mend only the first cause changed no answer, since `max(m)` then vouched for the series.

**Test.** `UncheckedRangeTest.aGaugeDoesNotVouchForTheSeriesOfItsName`.

**Cost.** A server with inputs now has marks in the catalog for its gauges' metrics too. A query of such a metric's series, or of a window over it, is open on that side if it was put after the server fell silent, unless another such query had relied on that end. Queries that read the gauge itself keep their ranges.
