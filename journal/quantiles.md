# Quantiles: counting the ends of intervals, and an exclusion band

Superseded by [cells](cells.md), which count members in bins. This entry describes the code at `4751128b`.

## What coordinators exchange

Every coordinator merges every partial, so a quantile's part must be small and must merge without losing ranks.

- **A list of every member's interval** is exact, but is 60,000 entries for one fleet-wide query at every beat.
- **A sketch** such as t-digest or KLL bounds the error in rank, and often only probably. We promise a bound in value.
- **Counts on a grid** (chosen). The k-th value is between the k-th lower end and the k-th upper end, so the two sets of
  ends are counted apart. The grid has 64 cells over twice the allowed width around the last answer, and 16 for each doubling of
  the distance beyond. Ends that share a cell are moved to the outermost of them, not to the cell's edge. So a lone value
  stays exact, and coordinators need not agree on a grid. If the answer lands where the grid is coarse, the round refocuses on it.

## Filters

Reports a second for one query alone, replayed on 6,000 sources of kestrel (30 s measured; 3,333 would be every report):

| | median within 5% | p99 within 1% |
| --- | --- | --- |
| close filters for everyone | 399 | 1,925 |
| an exclusion band, with a margin of 1 width | 53 | 10.3 |
| **0.4** | 34 | 8.2 |
| 0.1 | 25 | 7.7 |

An exclusion band is a range around the result that no wide filter may enter. Members on either side roam freely, and only those in
or across it get narrow filters. The margin is the room that the result has to move before probes are needed. 0.1 is a
little cheaper here, but kestrel's quantiles hardly move, and a probe adds a round trip to an answer's age; we kept 0.4.
The same class, `ExclusionBand`, serves a count at its threshold and a ranking at its cut-off.

We first meant to let the two sides' filters overlap across the whole allowed band, which needs no close filters. On paper
it fails badly: once the result leaves the band, every member on one side has the same end, and all must be probed.

## On churn

Replayed at full size, with 250 quantiles among 5,000 queries and the first allocator: sources 11.34%, reports 4.18%, every
answer bounded, and 1.84 s at p99 from a put to its first bounded answer. Partials were 0.30% of streaming, against 0.08%
on kestrel, which has no quantiles and no changes of query. Most of a partial's counts are far from the result and could be coarser still.

## To repeat it

Only the chosen design remains in the code. This replays the last section's workload:

    python3 ../shared/workloads/make.py churn w
    ./leeway replay --workload w
