# Bug 607: an exact fit, the greatest observation, and cells that leaked

**An exact fit.** The interval from 8 to 10 was not `within_bound` for `within 1`, because `Range.width` rounded up even an exact difference. It now rounds only an inexact one. The end of `count.test` shows it.

**Cells that leaked.** A coordinator forgot the cells of keys that had gone only when the rule changed, and the rule of a sum that is always zero never does. `PlannedSubject` now forgets them at any
plan, once they outnumber the present ones. `ChangingKeysTest.aCoordinatorForgetsKeysThatHaveGone` shows it. Neither fix costs anything.

**The greatest of exponential histograms.** Found by a review of this bug. `histogram_quantile(1, sum(rate(...)))` was too wide for good once its top bucket had fallen idle, since each remainder was a difference of two intervals.
An exponential bucket has a count of its own, which is exactly zero while it is idle. So for the quantile 1, `Histogram` now adds the remainders up from the top, unless a count may be negative. That changes no format,
and it holds for a zone once its relay is upgraded. `HistogramEdgesTest.theGreatestOfExponentialHistogramsIsBoundedBeforeAndAfterOneSlowRequest` and a property in `HistogramQuantileTest` fail without it.

An attack with 150 simulated fleets and rare slow requests found all 6,900 answers true, but 123 unavailable. The greatest had fallen below the term's window, in which every remainder was then zero, so nothing showed that there were observations.
The quantile 1 now has no window (`HistogramRules`), which costs it a cell for each bucket. All 6,900 were then bounded. `theGreatestOfNoisyRatesIsBoundedAsSlowRequestsComeAndGo` shows it.

**Still open.** `histogram_quantile(1, ...)` of the rates of classic buckets is never bounded if the top buckets are empty. Equal rates are rounded outwards one by one, so no remainder is exactly zero. Agents would have to send
differences between buckets. `HistogramEdgesTest.theGreatestObservationIsBoundedThoughTheTopBucketsAreEmpty` shows it.

**The attack.** A review read both fixes and found nothing. It tried to mend the quantile 1 by having each agent compare a bucket with its total, which would give whole numbers. That fails too,
since an agent's own rates are intervals, and two equal intervals do not prove equal values. A window would have to subtract the counters before it takes their rates.

**What a fix needs.** A second review found that three things must change together. A window needs a rise that is not divided by its time, which is a new function of agents. Each agent must send its buckets' differences from their total,
since a report with over 100 values rounds any that is not whole. And the coordinators must split such a query into other terms, which those of version 5 would not plan, so it needs a gate in the catalog. It can be done, and has not been, since the answers are true.

**A shorter way is wrong.** A third review tried taking a bucket whose interval equals its total's to have no remainder. The test above then passes. But a server with 110 edges, 100 million observations a beat in its first bucket
and one a beat in its hundredth was bounded at 1, where the truth is 100: the report had rounded them alike. That was undone. No function that version 5 has can stand in for the new one,
since `idelta` sees only the last step, and a difference with `offset` sees no reset. Nor is a gate in the catalog enough, because agents of version 5 may outlast it. A relay would have to take either form from each agent.
