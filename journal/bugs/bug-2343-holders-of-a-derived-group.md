# Bug 2343: a group's tolerance ignored its holders unless the group was a term's own

**Partly open.** A tolerance does not hold for each group that an outer aggregate merges, so `min(sum by (job) (req))` is usable without most of one job. Keep `job` among the answer's labels, or select that job.

Shown on real processes by an independent test of tolerances.

**How it showed.** Two of three database servers were missing, beside 40 web servers. The group `job="db"` was usable at a sum of 100 for 300, or a median of 0.05 s for 2.6 s, and rules paged on that. It took `histogram_quantile`, `sum without`, `stddev`, nested aggregates, or a recording rule with `labels`.

**Cause.** `Holders` followed groups only where a term's keys were just the answer's labels. And a histogram's cells counted every server that had reported, whether or not it had that histogram.

**Fix.** `Lineage` follows each key through the formula to the groups of the answer. Each of those is judged on all the keys that go into it, as a whole term is. A histogram's cells count the holders of its most widely held bucket.

**What was rejected.** Judging each inner group by itself. `max(sum by (shard) (lag))` would then be unknown for as long as one replica of any shard was dead. So a group that the formula drops, or whose labels `label_replace` overwrites, is judged with the others of its term.

**Test.** `HoldersOfGroupsTest`. `QueryScriptsTest.aMinOfGroupsIsNotUsableWithoutHalfOfOne` is expected to fail.

**Cost.** Such groups are now unusable where a plain `sum by` was. A relay sends the cells of a histogram that few of its servers have again when their number changes.
