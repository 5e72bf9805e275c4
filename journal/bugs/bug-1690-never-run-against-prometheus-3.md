# Bug 1690: the match with Prometheus 3 has never been tested

**Open.** Partial windows and exponential histograms follow Prometheus 3, but have been compared only with Prometheus 2 and the project's own references. Compare with your own Prometheus before you rely on an exact match.

Found by a review.

**How it showed.** Against Prometheus 2, 81 of 3,500 answers of partial windows differed, where the two versions are known to differ.

**Cause.** Debian has Prometheus 2.42 and conda-forge offered 2.34, so no build of version 3 was to be had. `ExtrapolatedSteps` has been read a second time beside a recent `extrapolatedRate`, and takes its steps in the same order.

**Test.** `PromqlFuzzTest.theComparisonIsWithTheVersionThatTheManualFollows` is expected to fail. It shows only the gap, and no wrong answer. The other tests there compare with Prometheus 2, and avoid that case.
