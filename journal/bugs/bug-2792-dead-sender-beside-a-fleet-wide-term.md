# Bug 2792: a dead sender's page ends if its rule has a term that is not of its server

**Open.** The page of a dead StatsD or OTLP sender ends at `forget_after` if its rule has a part that no single server computes, as in `depth > 100 and on() hour() > 8`. Limit such a rule's hours in Alertmanager, or add a rule with `absent` of one of the sender's metrics.

Found by an independent test of the fix of [bug 2753](bug-2753-doubt-followed-only-the-left.md), with real processes. It is a case that the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) missed.

**How it showed.** The sender of `depth` died at fault. The page of `depth > 100` stayed. Those of `depth > 100 and on() hour() >= 0` and `depth > 100 and on() vector(1)` ended.

**Cause.** The coordinator applies such a rule's test. For `sum by (instance, q) (depth) > 100 and on() hour() >= 0`, agents evaluate only the sum, so they cannot tell which series were at fault.

**Why it stays.** No fix was tried in code. As for the aggregates of bug 2348, an agent would have to keep every silent series unknown, or be sent the test.

**Test.** `StatsdSeriesTest.aSeriesThatTheCoordinatorTestsStaysInDoubtWhenItsSenderDies` is expected to fail.
