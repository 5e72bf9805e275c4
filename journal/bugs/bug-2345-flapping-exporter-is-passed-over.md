# Bug 2345: a tolerance passed for ever over a server whose exporter flapped

**Partly open.** A tolerant alert stays clear over a server whose exporter keeps failing before its window has filled, if its first aggregate is a `sum`, or any other but a `max` or a `min`. Alert on each series too, which raises `LeewayAlertUnknown`.

Shown on real processes by an independent test of alerts.

**How it showed.** An exporter was down for 8 s in every 30, so no window of 30 s ever filled. Its rules were clear, and nobody was told.

**Cause.** `Unjudged` followed only an unbroken `value_unknown`. This server alternated between that and `warming_up`.

**Fix.** From a server's third failure with no value in between, no tolerance clears an alert on each series, or on a `max` or a `min`, until that server has a value. Two failures do not count, since a deploy and its rollback make them.

**What was rejected.** The same for sums. One crash loop among 60,000 servers would then keep every alert on a fleet's ratio unknown, and its page open.

**Tests.** `tolerance-of-a-flapping-exporter.test` and `QueryScriptsTest.aMaxIsNotClearOverAFlappingExporter`. `aSumIsNotClearOverAFlappingExporter` is expected to fail.

**Cost.** After three quick restarts of an exporter, such an alert is unknown for one window. Other servers' pages still start and end, but the page of a `max` or a `min` waits for that server.
