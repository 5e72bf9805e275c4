# Bug 2790: a share's page ended when every request failed, if its test was relabelled or scaled

Found by an independent test of the fix of [bug 2680](bug-2680-low-share-of-quiet-counters.md), with real processes. It is a case that the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) missed.

**How it showed.** A route's StatsD successes stopped and its failures went on. `label_replace(rate(ok[10s]) / rate(reqs[10s]) < 0.9, "route", "/$1", "route", "(.*)")` ended its page. The plain share kept its page.

**Cause.** `TestedPart` looked for a test only at the top of a condition, so it did not see that this one holds for want of events.

**Fix.** It looks through `label_replace`, `label_join`, arithmetic with a number, and functions of each value. A fault keeps the labels that it had in the result.

**Test.** In `StatsdSeriesTest`, `aShareThatIsRelabelledAfterItsTestStaysInDoubtWithNoSuccesses` and `aShareThatIsScaledAfterItsTestStaysInDoubtUntilItRecovers` failed before. With real processes the pages stayed, and ended once the route was quiet.

**Cost.** Such a test of a counter that goes quiet while low now keeps its page for up to a day, as the plain test does. A low test inside a join, an aggregate or another test still ends with its counter.
