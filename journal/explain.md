# Explaining what a query costs

## The problem

An operator wants to know what a bound costs before registering it. Counting cannot tell: the query does not exist yet,
and once it does, its reports are shared with every other query on the same members. So `explain` is a model of the query
alone, from each member's value and noise. No coordinator has all of those, so the one that is asked asks the others for theirs.

Its first run on an idle cluster measured nobody. A metric that no query needs is never passed on, so that request begins
with a probe; and the probe named a beat that the relays had already forgotten.

## How good it is

Reports of sources a second, predicted before the query was registered and then counted in a replay of it alone: 6,000 sources
of kestrel, 30 s, one run each. Every report would be 3,333. Scale factors, 7 to 16 a second for any sum, are in neither column.

| query | predicted | counted |
| --- | --- | --- |
| `sum(egress_mbps) within 0.1%` | 29 | 19 |
| `sum(egress_mbps) within 0.5%` | 2.7 | 3.7 |
| `sum(egress_mbps) by (pool) within 1%` | 74 | 93 |
| `avg(connections) by (site) within 1%` | 0.4 | 2.5 |
| `sum(egress_mbps) / sum(connections) within 1%` | 3.4 | 4.4 |
| `sum(egress_mbps) by (rack) within 1%` † | 32 | 46 |
| `sum(connections) by (site, hardware) within 0.2%` † | 33 | 40 |
| `avg(error_rate) by (region) within 0.01` † | 9.6 | 8.1 |
| `sum(egress_mbps) by (region) within 0.02%` † | 104 | 63 |
| `quantile(0.5, egress_mbps) within 5%` | 46 | 34 |
| `quantile(0.5, egress_mbps) within 1%` | 54 | 57 |
| `quantile(0.9, egress_mbps) by (site) within 5%` | 22 | 25 |
| `count(egress_mbps > 1000) within 0` | 36 | 39 |
| `topk(10, egress_mbps) within 2%` | 2.6 | 3.8 |
| `max(egress_mbps) by (site) within 2%` | 6.7 | 29 |
| `max(error_rate) by (site) within 0.5` | 42 | 353 |

For sums we began with the allocator's own model (`MarginalSavings`), which predicted 439 for the first row. It prices slack well but overstates
a large pool, where passing on a few members mends the rest. Dividing by the root of the pool's size was fitted to the first
five rows. Those marked † were run afterwards, on the same fleet.

**It is too low for a max, and far too low for a spiky metric.** Relays leave spikes out of their estimate of noise on
purpose, so the model cannot see them. Counting each source's spikes would be the next step.

## To repeat it

The prediction comes from `leeway explain 'QUERY'` on a running cluster. The count comes from `./leeway replay --workload DIR`,
with only that query in the workload's `queries.jsonl`.
