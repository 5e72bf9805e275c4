# Bug 208: a quantile of an exponential histogram was bounded at 0

Found by the review of intervals that examined bbc28c73.

**How it showed.** With two zones and no fault, a median moved from a negative bucket to a positive one. For four beats it was bounded at exactly 0, and was truly 1.04.

**Cause.** A zone leaves out the buckets above its window, and covers them with one cell that starts at the first one's lower edge. That hides every higher edge, but not
the lower edge itself. The bucket `0,0` ends at its own lower edge, so another zone's `0,0` survived the merge, with a remainder that lacked the whole of the first zone.

**Fix.** A window never ends just before a bucket of no width (`HistogramCells.of`). The lower side needs no such rule, since buckets that end at one edge are always joined.

**Tests.** `HistogramEdgesTest.aMedianThatJumpsOverTheBucketOfZerosIsTrueAtOnce` failed before the fix. `HistogramQuantileTest.theCellsOfHistogramsAroundZeroAddUpWhateverTheirWindows` tries random windows.

**Cost.** Such a histogram has one more cell.

**The attack.** A review had three zones' histograms jump at random among negative, zero and positive buckets, and held each beat against its own interpolation. 200 seeds were true and bounded.
Ten of them are kept as `HistogramEdgesTest.aQuantileOfExponentialHistogramsIsTrueWhereverItJumpsAroundZero`.
