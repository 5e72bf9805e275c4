# Bug 2792: a dead sender's page ends if its rule has a term that is not of its server

Found by an independent test of the fix of [bug 2753](bug-2753-doubt-followed-only-the-left.md), with real processes. It is a case that the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) missed.

**How it showed.** The sender of `depth` died at fault. The page of `depth > 100` stayed. Those of `depth > 100 and on() hour() >= 0` and `depth > 100 and on() vector(1)` ended.

**Cause.** The coordinator applies such a rule's test. For `sum by (instance, q) (depth) > 100 and on() hour() >= 0`, agents evaluate only the sum, so they cannot tell which series were at fault.

**Fix.** The coordinator asks the agent what its forgotten series would add, and applies the test to that too ([the design](../forgotten-senders.md)).

**Test.** `PagesOutlastSendersTest`, and `StatsdSeriesTest.aSeriesThatTheCoordinatorTestsIsToldOfWhenItsSenderDies`.
