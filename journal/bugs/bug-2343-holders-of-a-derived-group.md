# Bug 2343: a group's tolerance ignored its holders unless the group was a term's own

Shown on real processes by an independent test of tolerances.

**How it showed.** Two of three database servers were missing, beside 40 web servers. The group `job="db"` was usable at a sum of 100 for 300, or a median of 0.05 s for 2.6 s, and rules paged on that. It took `histogram_quantile`, `sum without`, `stddev`, nested aggregates, or a recording rule with `labels`.

**Cause.** `Holders` followed groups only where a term's keys were just the answer's labels. And a histogram's cells counted every server that had reported, whether or not it had that histogram.

**Fix.** `Lineage` follows each key through the formula to the groups of the answer. Each of those is judged on all the keys that go into it, as a whole term is. A histogram's cells count the holders of its most widely held bucket.

Where one inner group can decide the result, as under a `min`, a `max` or a count of a comparison, `DepletedGroups` has the formula evaluated again. Each group that lacks too many then has its missing holders as they were last heard. A holder with no record is taken to be like those of the foremost group, unless [its own has emptied](bug-2725-a-lone-holder-decided-a-max.md). A value that this moves beyond its bound is not usable, and a verdict that it reverses is unknown. A sum, a mean or a plain count of groups is judged as its whole term is.

**What was rejected.** Judging each inner group by itself. `max(sum by (shard) (lag))` would then be unknown for as long as one replica of any shard was dead.

**Tests.** `HoldersOfGroupsTest`, `tolerance-of-inner-groups.test` and `QueryScriptsTest.aMinOfGroupsIsNotUsableWithoutHalfOfOne`.

**Cost.** Such groups are now unusable where a plain `sum by` was. A relay sends the cells of a histogram that few of its servers have again when their number changes. While an inner group lacks too many, its query is evaluated up to three times a beat, and asks relays for records. That time was not measured.
