# Explaining what a query costs

## The problem

An operator wants to know what a bound costs before registering it. Counting cannot tell: the query does not exist yet,
and once it does, its reports are shared with every other query on the same members. So `explain` is a model of the query
alone, from each member's value and noise. No coordinator has all of those, so the one that is asked asks the others for theirs.

## From cells

Coordinators no longer hold a sample for each source, so the facts had to come from elsewhere.

| option | verdict |
| --- | --- |
| **chosen for gauges:** ask the relay | It already follows each gauge's value and noise for estimates, whatever the queries. One request and one reply replace the probe. |
| **chosen for registered sums of series:** their cells' noise and slack | The planner has both. They say nothing of a query that is only being typed, nor of a max or a quantile. |
| add the query's subjects for a few beats, and measure | It lost by argument. A read token could make agents evaluate anything, and noise takes several beats to learn. |
| keep no replies, and refuse when the budget for asking is spent | It lost by argument. On a large fleet the console's editor would get one estimate in 20 s. |

The model is now one of cells. Those of a sum share its width by the cube roots of their variances, and any other is reported when one of its members escapes.
The first chart asked about up to 400 servers at every look, which visibly raised the console's own figure for traffic. It now asks every 15 s.

## How good it is

Reports a second, predicted before the query was registered and then counted with it alone: `leeway up --sources 2000` with an estimate budget of 0, for 27 s after 25 s, one run each.
The idle cluster's 45 a second are subtracted. Scale factors, which may be 4.4 a second for any sum, are counted but not predicted. Every report would be 1,111.

| query | predicted | counted |
| --- | --- | --- |
| `sum(egress_mbps) within 0.1%` | 2.5 | 3.1 |
| `sum(egress_mbps) by (region) within 0.02%` | 4.3 | 4.3 |
| `sum(egress_mbps) by (pool) within 1%` | 2.5 | 7.0 |
| `sum(egress_mbps) by (rack) within 1%` | 21 | 23 |
| `sum(connections) by (site, hardware) within 0.2%` | 9.6 | 12 |
| `sum(egress_mbps) / sum(connections) within 1%` | 0.5 | 2.3 |
| `quantile(0.5, egress_mbps) within 1%` | 4.1 | 4.3 |
| `quantile(0.9, egress_mbps) by (site) within 5%` | 3.3 | 4.0 |
| `count(egress_mbps > 1000) within 0` | 3.0 | 2.1 |
| `topk(10, egress_mbps) within 2%` | 2.1 | 2.2 |
| `max(egress_mbps) by (site) within 2%` | 1.6 | 2.5 |
| `max(error_rate) by (site) within 0.5` | 2.7 | 10 |

A first run of the same queries predicted 8.0 for racks, and 5.9 by site and hardware. The model had left out that a sum with estimates and few cells gives out only part of its bound.
That was the one change, so these rows are no independent test of it. The costs of series have not been compared with counts.

**It is too low for a max of a spiky metric.** Relays leave spikes out of their estimate of noise on purpose, so the model cannot see them, nor the notices that they cause.

## To repeat it

The prediction comes from `leeway explain 'QUERY'` on a running cluster. The count is the rise of `reports` in each coordinator's `/v1/traffic`,
with only that query registered.
