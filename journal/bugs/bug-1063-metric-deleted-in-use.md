# Bug 1063: a metric could be deleted while queries of series used it

Found by a test of the operator's tools, with real processes.

**How it showed.** With `sum(m * 8)` and the alert `m > 900` registered, `leeway metric rm m` succeeded. A server that had lost the gauge was then no longer missing, so the sum was bounded without it and the alert was clear.

**Cause.** The catalog compared the metric's name with each term's, which for series is the text of an expression.

**Fix.** From version 6 it looks at the metrics that each query names.

**Test.** `FleetTest.aMetricThatOnlyAQueryOfSeriesUsesCannotBeDeleted`.

**Cost.** A declaration cannot be deleted while any query names its metric.

**Attack.** An independent review read the change and reran the first case, which no longer shows it.
