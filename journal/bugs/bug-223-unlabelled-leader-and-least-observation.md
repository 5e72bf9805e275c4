# Bug 223: a leader with no labels, and the least observation of differing histograms

Found by the reviews of links and of intervals that examined bbc28c73.

**How it showed.** The series that lack `customer` are one group of `topk(3, sum by (customer) (...))`. When it led, a scrape had no `leeway_query_lo` or `_hi` for it.
Separately, `histogram_quantile(0, ...)` over zones with differing classic buckets had an interval where Prometheus gives NaN.

**Causes.** A leader with no labels was taken for a server in a ranking of a gauge. A histogram was known to be classic only by its buckets, and merged buckets
that overlap no longer show that. So the rule that Prometheus looks for the least observation in the first bucket, even if it is empty, was not applied.

**Fixes.** Such a leader is exposed with `source="(none)"`, which is how an empty value is spelt elsewhere. A `Histogram` now keeps whether it is classic.

**Tests.** `HistoryTest.aRankedGroupWithNoLabelsIsExposedToo`, and `HistogramQuantileTest.theLeastOfClassicHistogramsHasNoValueIfPrometheussIsNaN`.

**Cost.** The rank series of such a leader had `source=""`, and so change their name.

**The attack.** A review read both changes, and merged classic histograms twice over with quantiles of 0 and 1 among others. Nothing was found.
