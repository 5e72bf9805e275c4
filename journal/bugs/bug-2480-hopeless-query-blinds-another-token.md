# Bug 2480: one query that could never be answered blinded another token's older alert

Found by an independent test of the fix of bug 2325, which had caused it.

**How it showed.** One token had eight alerts on metrics of 2,000 series each. Another summed a metric of 6,000 series, further down the same page. That query and one of the alerts were `over_limit` from then on, though the eight metrics fit.

**Cause.** The page passed 20,000 series before the large metric had passed its own limit of 5,000. The first token held most at that moment, and lost a metric for nothing.

**Fix.** A page may hold one metric's worth more while it is read, and is cut to its limit at the end (`Scrape.Builder`). The limit on bytes guards the heap, so it is still applied at once.

**Test.** `ReportedSeriesTest.aMetricThatIsOverItsOwnLimitCostsAnotherTokenNothing` failed before.

**Cost.** Up to 5,000 more series are held during a read, within the same bytes.
