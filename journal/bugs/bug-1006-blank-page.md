# Bug 1006: a blank page from an exporter resolved its pages

Found by a test of queries and alerts, with real processes.

**How it showed.** The exporter of the server at fault replied 200 with no body, and three pages were resolved. Beside a series that fired, one whose server was dead raised no `LeewayAlertUnknown`, and the firing page said that it waited for that server.

**Cause.** A blank page was evidence that its series had ended, and only a query with no series at all was guarded. Groups that were no longer listed did not count as unknown.

**Fix.** A page without even a comment is a failed read. Groups that are no longer listed count, and a series that fires waits for no other server.

**Tests.** `PrometheusInputTest.aBlankPageDoesNotShowThatItsSeriesHaveEnded` and `PageEndsTest.aSeriesThatStaysUnknownIsToldOfWhileAnotherFires`.

**Cost.** An exporter that rightly serves nothing has `up` at 0, and makes its server's series unknown, until it serves a comment or a sample.

**Attack.** An independent test confirmed that cost, and showed that a page of only `# TYPE` lines still ends its series. That is meant: it is how an exporter says that a metric's last series has gone, and to distrust it would keep such a page open for good.

**Test today.** `PrometheusInputTest.aBlankPageDoesNotShowThatItsSeriesHaveEnded`. [Pages](../pages.md) have replaced episodes and their tests.
