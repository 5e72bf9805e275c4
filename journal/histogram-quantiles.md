# A histogram's quantile is Prometheus's number, and has filters

**The problem.** The interval of `histogram_quantile` was the whole bucket. A client library's default buckets are up to 2.5 times as wide at one end as at the other, so a p99 over them
never met a bound of 5%, and its alert was never decided. The bench counted such queries apart. And with cells, a histogram's counts had no slack, so each group reported at every beat, whatever the bound.

## What the answer means

The interval holds the number that Prometheus interpolates, and the bound is on it. The `bucket` beside it holds the real quantile. These were decided by argument.

| question | options | choice |
| --- | --- | --- |
| the bucket of `histogram_quantile(...) * 1000` | carry it along with the value; or evaluate the formula again with whole buckets | Again. No operator has to know of buckets, and it replaces the second evaluation that found `buckets_too_wide`. |
| servers with different classic buckets | Prometheus's number, bounded; or the span between edges that all have | The span. Prometheus adds counts that lack some servers, so its number is narrow and means little. The span holds it, and the real quantile. |
| different exponential scales | the hull; or the coarsest scale | The coarsest, as Prometheus's sum has. One coarse sender does not make the query unusable. |
| counts that fall | raise them exactly; or widen by the fall | Widen. The raised counts of a sum are not the sum of the groups' raised counts, but lie between those and the raw ones. |

## Filters

Filters on the counts will not do: a p99 needs the total to a small part of 1%. But the *remainder* at an edge, `q * total - count`, is a plain sum, and the number depends only on the two around the answer.
A relay makes remainders from its group's exact buckets, for the edges in a window. Agents cannot, since a server that lacks an exponential bucket still has a remainder there.
A cell's key names the edges at which it applies, so zones need not agree on buckets or windows. [soundness.md](../docs/internals/soundness.md#formulas) has the argument.

Each figure is one deterministic replay of 2,000 servers for 130 s, with no offence. *Groups* are reports of groups, and *reports* add the coordinators' messages, of which 0.7 are heartbeats.
The bounds were multiplied by editing `queries.jsonl`, except those of alerts. The rows without filters come from a temporary patch. All were at least 99.99% bounded.

| at bff48545 | groups | reports | kB/s at coordinators |
| --- | --- | --- | --- |
| the 153 queries of histograms, without filters | 1.103 | 3.09 | 177 |
| with filters | 0.088 | 1.41 | 78 |
| with bounds four times as loose | 0.057 | 1.37 | 80 |
| all 918 queries, without filters on histograms | 1.87 | 8.82 | 845 |
| with them | 1.49 | 7.41 | 702 |
| four times as loose, without | 1.54 | 7.09 | 661 |
| four times as loose, with | 1.01 | 5.91 | 570 |

The generated histograms keep their shape except in trouble, so real ones will report more. What remains is mostly partials, which a looser bound does not shrink.

These were tried on the way, with the queries of histograms alone. The rest of the pipeline changed meanwhile, so compare only within a row.

| option | groups, at 1 and 4 times the bounds | reports | |
| --- | --- | --- | --- |
| a slack for each cell, loose far from the answer | 0.273 | 2.08 | It had five times the probes and four times the plans. Part of that was the first mistake below, and it was not tried again. |
| against one slack for all of a histogram's cells | 0.198 | 1.68 | Chosen, as it is also simpler: a histogram is planned as one key of a sum. |
| a window of 1.5 times the quantile, whatever the bound | 0.133; 0.284 | 1.63; 2.30 | A loose bound's filters reached out of the window, and were probed at every beat. |
| against a window as far as the filters reach, and a tenth of the bound kept back | 0.089; 0.042 | 1.67; 1.78 | Chosen. |
| edges spelt as powers of two, against 18 digits | the same | 1.53 against 1.61 | Chosen. |
| filters that reach 4 buckets, against 6, at 4 times the bounds | 0.058 against 0.049 | 1.37 against 1.42 | Chosen. Each bucket in the window is a cell in every partial. |

## What went wrong

- A probe's window was also applied to the coordinator's own summary, as a range of values. Every first pass then made the answer open, and the second asked for everything.
- A property test found an interval that missed. Buckets left out of a window ended at a fine edge, while another group's coarse scale moved Prometheus's number beyond it. That edge is now moved out too.
- The noise of a histogram was first measured on one of its cells, and was lost whenever another became the largest. It is now the furthest move of any.
- Giving every bucket to a subject that had no slack looked harmless. The total is far noisier than the remainders near a p99, so such subjects never got slack: 0.145 against 0.088.
- Counts that stay put have no slack, so they counted as sharp and were not probed when the quantile left their window.

**Not done.** Only a quantile of one plain `sum` has filters. A term with several histograms has one window over all their quantiles. Servers whose classic buckets share no finite edge give an open interval.
The installed Prometheus, 2.42, interpolates native histograms linearly, and no test gives it one. So the logarithmic interpolation of Prometheus 3 is checked only against the project's own references.

```
./leeway bench generate w --series --sources 2000 --queries 900 --seconds 130 && ./leeway replay --workload w
mvn -Dquick -pl testing/simulation -am test -Dtest='Histogram*Test' -Dsurefire.failIfNoSpecifiedTests=false
```
