# Bug 1746: one server without a label made a histogram's quantile unavailable for every group

Found by an independent test of pages.

**How it showed.** `histogram_quantile(0.5, sum by (le, pool) (...)) > 1` never paged once a server without `pool` had joined.

**Cause.** `Overlaps.rekeyed` made new keys from the labels alone, and dropped the edges of the buckets.

**Fix.** The new keys keep the edges.

**Test.** `histogram-beside-no-label.test`.

**Cost.** None.
