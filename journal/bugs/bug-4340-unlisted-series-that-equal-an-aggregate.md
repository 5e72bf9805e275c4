# Bug 4340: series of an overflowing list get no page if they equal their aggregate

**Open.** It was found while trying the mend of [bug 3540](bug-3540-many-series-of-one-server-in-a-mixed-condition.md) on real processes.

**Symptom.** 600 of one server's 1,200 series went from 0 to 1. After a minute, a real Alertmanager had these pages, and `LeewayAlertUnknown`.

| condition | pages |
| --- | --- |
| `x >= scalar(max(x)) > 0` | 134 |
| `x > scalar(avg(x)) and x >= scalar(max(x))` | 134 |
| the same with `* 0.8` at its end | 600 |
| the same with no margin, for 50 of another server's 100 series | 50 |

**Likely cause.** The server is missing from the answer, so no group is seen to be undecided, and the maximum stays an interval around 1. No series can be shown to reach it. That was not traced in the code.
The test of bug 3540 has such a condition and passes, but it puts its query after the incident has begun.

**A mend** would narrow the other terms while a part that was read leaves series undecided. It was not built.

**Test.** `WideIncidentsTest.soDoesOneWhoseSeriesEqualTheAggregate` is expected to fail, and the one before it is its control.
