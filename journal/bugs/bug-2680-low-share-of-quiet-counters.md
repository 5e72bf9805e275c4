# Bug 2680: an alert on a low share of StatsD events stays unknown after they stop

**Open.** An alert on each series such as `(ok - ok offset 10m) / (all - all offset 10m) < 0.9` stays unknown, and so keeps its page, for up to a day if its StatsD counters go quiet and are forgotten while it fires. Write the share with `rate`.

Found by an independent test of the fix of [bug 2600](bug-2600-a-quiet-counter-kept-its-page.md), with real processes. The fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) brought it in.

**How it showed.** A live sender's failing route went quiet, with an offset of 15 s and a `forget_after` of 10 s. In two runs of two, that route's alert was unknown for the 30 s that were left.
It cleared if the route was sent zeros, with `rate`, and at commit `0414671e9`. `ok / all < 0.9` stays unknown too.

**Cause.** `SilentFaults` takes any test of `<` with no other test inside it for one that may hold for want of events. A share of no events is NaN, and passes no such test.

**Test.** `StatsdSeriesTest.aLowShareOfEventsEndsWhenItsCounterGoesQuiet` is expected to fail.
