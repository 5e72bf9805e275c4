# Bug 306: one wild value spoiled a total's rate for good

Found by the review of the agent that examined bbc28c73.

**How it showed.** After one StatsD timing of the epoch in nanoseconds, the mean of timings of 1 ms was bounded at 0 or 0.0025 for as long as the series lived.

**Cause.** The total was kept exactly, but was rounded to a double before its rise was taken.

**Fix.** A total that the agent keeps is published with what rounding took from it (`ExactSum.addTo`), and `StepWindow` takes rises between the exact totals. A
StatsD rate that is a gauge has no interval, so its total starts again once it would hide a rise.

**Test.** `StatsdSeriesTest.oneWildTimingLeavesNoTraceOnceItHasLeftTheWindow` and `StatsdTotalsTest.aTotalThatHasGrownTooLargeToShowItsRisesStartsAgain`.

**Cost.** A few objects at each sample for every inexact total that a query needs. `Scrape.Family` has another component.

**Attack.** The exact reference now mixes amounts of 0.001 with some of 1.8e15, and found nothing.
