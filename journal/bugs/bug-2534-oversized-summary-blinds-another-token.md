# Bug 2534: a query of an oversized summary blinded another token's older alert

Found by an independent test of the fix of bug 2480, with real processes.

**How it showed.** One token had eight alerts on metrics of 2,000 series each. Another put `sum(rpc_sum) / sum(rpc_count)`, of 6,000 series each, which alternate on the page. One of the alerts stayed `over_limit`.

**Cause.** A page could hold only one metric's worth more than its limit while it was read. Two metrics that alternate used that up before either passed its own limit, while the first token still held most.

**Fix.** A page may hold twice its limit while it is read (`Scrape.Builder`). By then a token whose metrics fit holds less than half, so another's metrics go first, however many of them alternate. Several other tokens that each hold less than it can still cost it a metric, as the sharing of a full page does.

**Test.** `ReportedSeriesTest.oversizedMetricsThatAlternateCostAnotherTokenNothing` failed before.

**Cost.** Up to 40,000 series are held during a read in place of 25,000, within the same limit on bytes.
