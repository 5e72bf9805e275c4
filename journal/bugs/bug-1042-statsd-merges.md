# Bug 1042: StatsD took different metrics for one

**How it showed.** Found by a test of the agent's inputs, with real processes. With `api.request:1|c` and `api.request:35|ms`, a rate of 10 was bounded at 20. Two containers sent one gauge, as 5,000 and 3, and its max was bounded at 3.

**Cause.** StatsD keeps each type's names apart, but a timer's buckets went under the bare name beside the counter. And DogStatsD's `c:` and `e:` fields, which alone told the containers apart, were dropped.

**Fix.** A name under which two types or two metrics have series is unknown. That includes a timer's `_count` and `_sum`, which stay known beside a counter of its bare name.
The fields of origin are now part of what tells gauges apart, both for series and for `gauges.NAME`, so two containers' gauges with equal labels are unknown.

**Test.** `StatsdSeriesTest.metricsOfTwoKindsThatShareANameAreNotAdded` and `gaugesOfTwoContainersDoNotOverwriteEachOther`, and `StatsdTotalsTest.aGaugeIsUnknownWhileTwoContainersSendIt`, failed before.

**Cost.** A name whose type changes, or a gauge whose container is replaced, is unknown until the old one is forgotten, after `forget_after`.

**An attack** on real processes tried eight combinations, and found nothing.
