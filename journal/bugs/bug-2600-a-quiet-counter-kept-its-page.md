# Bug 2600: a page stayed open after its StatsD counter had gone quiet

Found by an independent test of the fix of [2348](bug-2348-dead-sender-ends-its-pages.md), which brought it in.

**How it showed.** A live sender had errors on one route, which then went quiet. `rate(bad[10s]) / (rate(reqs[10s]) > 0) > 0.1`, with a `forget_after` of 10 s, went from firing to unknown for that route. So did `bad - bad offset 15s > 0`. Both cleared before that fix, whose doubt lasts a day.

**Cause.** Any series that was forgotten at fault was kept in doubt. But StatsD sends counters and timers only at an event, so their silence is how such trouble ends.

**Fix.** A forgotten StatsD total is kept in doubt only by a condition that may hold for want of events: a test of `<`, `<=` or `==`, with no other test inside it.

**Test.** `StatsdSeriesTest.aConditionThatNeedsEventsEndsWhenItsCounterGoesQuiet`.

**Cost.** Other conditions on a dead sender's totals end when those are forgotten, as they did before.
