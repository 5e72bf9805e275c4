# Bug 1690: the match with Prometheus 3 has never been tested

**Open.** Partial windows and exponential histograms follow Prometheus 3, but have been compared only with Prometheus 2 and the project's own references. Compare with your own Prometheus before you rely on an exact match.

Found by a review.

**How it showed.** Against Prometheus 2, 81 of 3,500 answers of partial windows differed, where the two versions are known to differ.

**Cause.** Debian has Prometheus 2.42, and no build of version 3 was to be had.

**Test.** None can show it. `PromqlFuzzTest` compares with Prometheus 2, and avoids that case.
