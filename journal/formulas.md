# One formula over terms, in place of the case for ratios

**Problem.** A query was one aggregate, or a ratio of two sums, and six classes had a branch for the ratio. Of 25 public queries, 8 could be written.
Teams write arithmetic, conditions, rankings of groups and histogram quantiles, over groups that only the agents know.

**Decision.** `Splitter` cuts a PromQL tree at its innermost aggregates over servers. Those are the terms, and what is above them is a `Formula`. It is evaluated twice,
over all the members and over those that reported, and `Measurement` labels the result as it does a single term.

A formula works on `Vector`s. Each group has an interval, and three-valued answers to "does it exist?" and "does it pass?". One more sample stands for all the groups that
are not listed, such as those of a silent server. PromQL's comparisons are filters and its `and`, `or` and `unless` are set operations, so Kleene's logic on
"is it in the result?" gives both PromQL's meaning and three-valued alerts. No separate tree of conditions was needed.

| question | options | chosen, and why |
| --- | --- | --- |
| `max(sum by (site) (x))` | a term for each site inside one value; or `site` as a key that agents report | The key. One value keeps a fixed list of terms. The cost is that a silent server may be in any site. |
| gauges and series in one query | two kinds of term in one formula; or gauges read as series | As series. Allocation then sees only formulas without labels. Such a gauge loses its pools. |
| sharing a bound among gauges | numerical derivatives; or a rule for each operator | The rule. A numerical derivative of `round` or `clamp` is zero, which would allow any width. For a ratio it gives the old shares, 45% each. If every term meets its share and the result does not, all are probed exactly. |
| `count(x < 1)` when none passes | no result, as in PromQL; or 0 | Agents sum `x < bool 1`. That is 0 where the series exist, and nothing where the name is misspelt, with no second expression. |
| `x > 2` on each server | `max(x) > 2`; a group for each server; or a ranking of the offenders | The ranking. With `max`, servers could take turns to satisfy `for`. Groups stop at 1,000, so the alert would turn unknown in a large outage. |
| 0 / 0 in one group | unknown; or left out | Left out, as Prometheus's NaN is. Otherwise one idle service keeps a whole alert unknown. A threshold on gauges stays unknown, as it was. |
| `for` on a group that appears | unknown for a window; or the history of the unlisted groups | The history. The group was certainly absent before, so the alert is clear while it waits. |

**Histograms.** *Replaced by [histogram-quantiles](histogram-quantiles.md).* The interval is the bucket, edge to edge. Interpolating would give a narrow interval that need not hold the true quantile. A bound of 5% therefore
fails with Prometheus's default buckets, and the reason `buckets_too_wide` says so. It is given only if exact counts would miss the bound too.
Adding up `le` over servers with different buckets undercounts, so a bucket that some servers lack is open above. Different buckets within one server are noticed only if the counts fall.

**What went wrong.**

- The first property test asked that the result of exact terms lie inside that of vague ones. It failed once in some 40,000 tries: the exact result is itself rounded outwards, and an
  average of groups in doubt is their hull, which is not. It now asks that they overlap, and passed 400,000 tries. Five planted mistakes, tried together, made all four properties fail.
- Seed 9022 of `simulate --series` found a ranking that said `no_series` when its only series had just appeared, and so was in doubt. It now says `too_wide`.
- `simulate --series --seed 9000 --seeds 300` overflowed a coordinator's stack. The choice of probes shrank a divisor around zero until its ends crossed, and division then changed its sign for ever.
- Seed 343 of the simulation failed after this change, for an older reason. A notice did not wait for its beat's roster to be confirmed.

**Not done.** Subqueries, `stddev` over servers, `without (instance)` over labels that are not known, a quantile of groups, and a ranking inside other arithmetic are refused with advice.
The trials under faults ask single aggregates and ratios of gauges, and eleven kinds of query of series. Other formulas of gauges, and alerts on series, have only scripts and property tests.

```
mvn -pl common/model -am test -Dtest='FormulaTest,RangeTest,SplitterTest' -Dsurefire.failIfNoSpecifiedTests=false
```

[docs/internals/public-queries.md](../docs/internals/public-queries.md) has the count of public queries: 36 of 40.
