# Bug 1625: some rules that fire in Prometheus stay unknown

**Open.** `max(m) > 5` with a series at +Inf, most exact ties of rates, and `up == 0` of a server that died before the last failover raise only `LeewayAlertUnknown`. Route that alert, write `clamp_max(m, 1e18)`, and page on `leeway_source_up == 0` too.

Found by a review of the documents.

**Cause.** An agent reports an infinity as any value, because the ends of the number line carry NaN. Rates are intervals, so a tie overlaps. A new relay session knows no server's targets.

**Test.** `QueryScriptsTest.anInfiniteSeriesFiresAnAlert`, which is expected to fail. No fix was tried.
