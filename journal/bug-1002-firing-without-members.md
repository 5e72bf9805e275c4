# Bug 1002: an alert that fired over no members had no page

Found by a tester of queries and alerts, with real processes.

**How it showed.** A site's servers were retired, and `(sum(temp{site="b"}) or vector(0)) < 5` fired. Alertmanager got no page, and one that was open was resolved.

**Cause.** An answer with no labels and no members was taken to have no group, so that retirement would end its page.

**Fix.** Such an answer keeps its one group if it fires, or if its query says what the lack of series means (`Answer.hasSubject`).

**Test.** `PageDeliveryTest.anAlertThatFiresOverNoMembersHasAPageUntilItIsClear`.

**Cost.** None.
