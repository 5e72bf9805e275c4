# Bug 1002: an alert that fired over no members had no page

Found by a test of queries and alerts, with real processes.

**How it showed.** A site's servers were retired, and `(sum(temp{site="b"}) or vector(0)) < 5` fired. Alertmanager got no page, and one that was open was resolved.

**Cause.** An answer with no labels and no members was taken to have no group, so that retirement would end its page.

**Fix.** Such an answer keeps its one group if it fires, or if its query says what the lack of series means (`Answer.hasSubject`).

**Test.** `PageDeliveryTest.anAlertThatFiresOverNoMembersHasAPageUntilItIsClear`.

**Cost.** None.

**Attack.** An independent test paused the catalog, so that such an alert with `for` was unknown for a window, and its page was resolved. The rule had left out queries of gauges, and those such as `x < 5 or absent(x)` that also have an ordinary term. Any term whose lack the query gives a meaning now keeps the group (`ExcusesTest`).
