# Admitting queries by their cost

**The problem.** Queries were limited by their number, but one may have 1,000 groups, and each group is a term at every
coordinator. With 1,000 sources and 256 MB heaps, about 190 puts of `count(m > N) by (id) within 0` ran a coordinator out
of memory and left no query bounded. Queries are durable, so a restart met the same ones.

## The choices

**The capacity follows the smallest heap**, which each coordinator declares in the catalog. A setting would be one more
piece of durable state that can prevent a start, and no one default suits both 512 MB and 5 GB. A coordinator counts its
own heap before it has declared it, so a small one can always start.

**Admission comes before the log, and is not part of applying it.** The other limits are checked in log order, which is
exact. But a rule about costs in the log would refuse, on replay, puts that an older version had acknowledged, and every
later change to the estimate would do so again. The price is that puts through different coordinators can race past a
limit. Those through one coordinator cannot, since it reserves room for each.

**Suspension is the real defence.** It covers those races, a fleet that grows, a restore and an old catalog. It is a
function of the queries, the rosters in use and the capacity, so coordinators agree without messages. Right answers do
not depend on their agreeing: a term that a peer lacks has missing members.

**Sizes are counted without making the groups**, zone by zone (`Cardinalities`). Groups are an upper bound, from the
number of each label's values. Queries that read one metric of the same members pay for the members once.

## The estimate against the heap

`leeway up --sources N` has three coordinators with 256 MB each, of which 133 MB is for queries. Each row fills that with
`testing/tools/catalog-flood.py 7400 QUERY 6000`. The growth is in the live heap, by `jcmd PID GC.class_histogram`, 12 s later.
One run each, and every query was bounded.

| query, for many N | sources | admitted | estimate | growth |
| --- | --- | --- | --- | --- |
| `count(egress_mbps > N) by (id) within 0` | 1,000 | 54 | 133 MB | 109 MB |
| `sum(egress_mbps{id!="N"}) by (id) within 1%` | 1,000 | 48 | 133 MB | 109 MB |
| `quantile(0.9, egress_mbps{id!="N"}) by (site) within 1%` | 3,000 | 347 | 133 MB | 21 MB |
| `sum(egress_mbps{id!="sN"}) within 1%` | 3,000 | 2,422 | 133 MB | 15 MB |

The cost of a group is close. The last two rows are far too high, partly because their selectors differ in text but pick
the same members, which a coordinator notices and the estimate does not. So the constants for members and slices are
cautious guesses, not fits.

These are estimates for fleets and queries drawn as in the reference workload, in the heaps that the bench gives:

| sources | queries | coordinators | heap | capacity | estimate |
| --- | --- | --- | --- | --- | --- |
| 60,000 | 5,000 | 4 | 512 MiB | 250 MB | 55 MB |
| 60,000 | 50,000 | 4 | 961 MiB | 486 MB | 239 MB |
| 240,000 | 50,000 | 4 | 1,785 MiB | 864 MB | 448 MB |
| 1,000,000 | 50,000 | 16 | 3,547 MiB | 1,560 MB | 573 MB |

## An old catalog

The old version was flooded until its coordinators ran out of memory, and restarted on that catalog all three did so
again. After a second such flood, the new version started on the old catalog's 262 queries. Each coordinator answered 59
bounded and the same 203 `over_capacity`. With all but 25 deleted, those were all bounded within 6 s.

`./leeway bench --sources 60000 --queries 5000 --seconds 60 --churn --seed 41` was 100.00% bounded, with no put refused.

**What failed.** The first version worked out every query's cost again for each new roster. That took 300 to 400 ms for
50,000 queries on 240,000 sources, at the start of a beat. Doing so only for those whose sizes changed takes 15 to 40 ms.

**Left open.** The budget is of memory, and [time has its own](time-budgets.md). Two tokens can fill it between them. A suspended query still takes
the memory of its text, though not of its compiled patterns.

## Groups grew dearer than their price

`HostileClientIT.moreQueriesThanFit` failed at 0df8d7a50: one token's 46,000 groups took 184 MB, where a third of the heap is 179. That is 4 KB for each, and they were priced at under 3.
A histogram showed no one cause. The largest parts were 39 MB of arrays of doubles, 16 MB of hash maps and 8 MB of terms' statistics, which had just gained fields.
A group's price rose by 800 bytes. They were [later made smaller](bugs/bug-2710-groups-outgrow-their-share.md).
