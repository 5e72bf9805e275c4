# Bug 303: StatsD lines were dropped or misread

**How it showed.** With `hits:1|c:1|c` among its lines, a rate of 50 was bounded at 10. In `calls,peer=10.0.0.1:8080:1|c` the port was counted as a value. Sets
were reported as no series.

**Cause.** `StatsdLine.parse` returned null for what it did not know, which was ignored. It also skipped unknown fields, and split at the first colon.

**Fix.** A line with a name is either understood in full or makes its metric unknown. That includes a line with a timestamp, and packed values after Influx
tags. Only events, service checks and lines with no name are ignored.

**Test.** `StatsdSeriesTest.aLineThatCannotBeReadSpoilsItsOwnMetricForAWhile` and `StatsdTotalsTest.aRiseThatCannotBeCountedLeavesItsCounterUnknown`.

**Cost.** Sets, and metrics that are sent in those forms, are unknown.
