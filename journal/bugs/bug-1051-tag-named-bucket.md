# Bug 1051: a timer's tag named `bucket` gave wrong bounded quantiles

Found by a test of clients and inputs, with real processes.

**How it showed.** Timers had the tags `bucket:photos` (20 ms) and `bucket:backups` (5 s). The 90th percentile of `t{bucket!="backups"}` was bounded near 5 s, and `by (bucket)` gave one value with no groups.

**Cause.** An exponential histogram's edges are the label `bucket`, so the tag becomes `exported_bucket`. The query's test and its `by` were applied to the edges, and nothing said so.
StatsD, the library, Micrometer and OTLP all name them so.

**Fix.** Both parts of it are independent of the input. In a `histogram_quantile` without `le`, a test of `bucket` or a grouping by it is refused, with what to write instead. In any other query, an agent reports a test of `bucket` as unknown
where a series has edges in that label and also has `exported_bucket`. To rename the edges would have split every histogram between old and new agents during an upgrade.

**Test.** `SplitterTest.whatCannotBeAnsweredIsRefusedWithWhatToWriteInstead` and `SeriesStoreTest.aTestOfBucketIsUnknownWhereEdgesHaveTakenThatName`.
In the original script the three queries are refused, and with `exported_bucket` they give 0.02 and two groups. Classic histograms are answered as before.

**Cost.** A stored quantile that spells out `by (bucket)` for the edges is unavailable, with a warning, until it is edited. Outside a quantile, `by (bucket)` still lists the edges, as its groups' labels show.

**An attack** on real processes tried seven forms of query, and found nothing.
