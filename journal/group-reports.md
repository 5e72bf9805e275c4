# Reporting a group as one value

Superseded by [cells](cells.md), in which a relay always reports a group as one. This entry describes the code at `4751128b`.

## The problem

A relay could pass on only sources. On white noise every source leaves every slack at every beat, so `coordinator_reports` was
11.4%, and 11.9% on sums near zero. The user's limit is 10.

All figures are `coordinator_reports` from one deterministic replay each: `leeway replay --workload DIR`. The profiles come from
`leeway bench generate --sources 60000 --seconds 105 --seed 74 --profile NAME DIR`. A *slice* is the first 9,000 sources of a
full fleet with every query that still has members. Costs for each query weigh more in it, so compare slices only with slices.

## Sums

We first compared designs in a rough model of sums alone, on slices. The model and the variants below were not kept; the design
that passes on only sources is the parent of d10ce80.

| when a pool leaves its slack | kestrel | noisy |
| --- | --- | --- |
| pass on sources until it is back (the old design) | 1.44 | 3.83 |
| report the group; no state for each source | 1.39 | 3.12 |
| a source or the group, which gets an offset of its own | 1.36 | 3.09 |
| the group, whose move is shared among its members' centres | 1.36 | 3.02 |
| **the same, or a source where that mends as much** | **1.33** | **2.99** |
| keep two centres for each group, and say with a bit which holds | 1.00 | 2.58 |

**Sharing the move** among members, in proportion to their variances, keeps one kind of state: a centre for each source. So nested
sums follow from each other without a basis being chosen, a member that goes missing costs no report, and a spike in one source
costs one report and not one for each of its groups. That is why we did not drop the state for each source.

**Two centres** is the cheapest, and we rejected it. A bit that picks an interval tells the coordinator a new interval. Counted
honestly, each change of that bit is a report.

**Wrong guess:** that choosing the cheaper of two greedy methods for each digest would win. On slices it gave 2.55 and 5.91, against
2.54 and 5.90 for the mixed method alone. What remains of it is a cap: if a draft has more reports than the zone has sources,
the sources are passed on. On a fleet of 6-server sites the new design gives 1.88 against 1.98.

**Wrong guess:** that a source is always better than a group when it mends the pool. It renews fewer centres. On noisy that rule
gave 5.90, and requiring it to do the work of 1.5 or 2 pools gave 5.83 and 5.72; on kestrel the order was reversed (2.54, 2.59, 2.58).

The old cost model, a ladder of members, no longer fits. A pool is one random walk again. Weighting it by its size to the power
0, 0.4 or 0.7 moved the slices by under 1%. Taking the zone's common move out of each source's noise gained 1 to 2% in the model,
and was not built.

**Overbooking.** A group that is reported is exact and uses none of its slack. In the model, large sums used 75% of theirs on
kestrel and 53% on noisy. `Overbooking` gives the rest out again, keeping a margin of 2.5 deviations. On slices, whose sums span
few zones, it took kestrel from 2.75 to 2.67 and noisy from 5.34 to 5.12. A margin of 1.5 doubled what probes cost.

The cost model, the threshold for passing on a source and overbooking have [since changed](slack-that-is-used.md).

## Max and min

With sums mended, a slice of white noise still cost 10.1. Filters and peaks of single sources were 7 of that. So the relay now keeps
one filter for each *group's* max (`BandFilters`), and passes on only the group's peak: 7.8. Agents' ceilings now only set off alarms.
On noisy the slice went from 5.73 to 5.34. On kestrel it gained nothing.

A roaming group's ceiling is put part of the way to the band. At 0.6 and 0.4 of the way, the kestrel slice gave 2.65 and 2.61:
a low ceiling is crossed more often, but is seldom probed when the leader falls.

## Quantiles

At full size white noise was still 12.2. The slice had hidden that 200 quantiles cover nearly every source several times, and
their members cross the result at every other beat. A relay can now report a group's `Ranks`: how many members are below a window
around the result. Each coordinator chooses between that and filters for each quantile, by its members' noise.

| | white noise | spikes |
| --- | --- | --- |
| filters only | 12.2 | |
| ranks, listing every reading inside the window | 12.4 | 25.9 |
| **ranks, only counting those inside a window that is narrower than the bound** | 7.4 | 6.2, with estimates |

The second row listed most of the members of loosely bounded quantiles, and every tie at zero. A listed reading counts as one report.

## Results at 60,000 sources

| | before | after | with `--estimate-budget 4` | bounded |
| --- | --- | --- | --- | --- |
| kestrel | 1.81 | 1.68 | | 100% |
| noisy | 4.69 | 3.52 | | 100% |
| weathered | | 2.19 | | 100% of unaffected answers |
| white noise | 11.4 | 7.38 | 8.51 | 100% |
| near zero | 11.9 | 5.22 | | 100% |
| spikes | | | 6.24 | 100% |
| lockstep | | | 8.47 | 99.99% |

The first two "before" figures are replays with other seeds; the others are from earlier real runs. With estimates, sources send
13.25% on lockstep, which is over the limit of 13. About half of lockstep's reports are updates of single sources, probably for its quantiles.
Kestrel gains little because most of its pools have one or two members in a zone. Of its 1.68, 0.36 is frames.

## What it costs

- A plan now changes at most beats, and is 0.29% of streaming on the way down to the relays.
- In one pair of real runs of the kestrel slice on an overloaded machine, coordinators took 0.87 cores against 0.68, and relays
  0.20 against 0.18. The age at p99 was 0.43 s against 0.48. That needs repeating on a quiet machine.
- A session's first digest still has every source, since the centres start from them. A sample now takes about 10 bytes where it took
  over 20: a filter that equals the previous source's is left out, and the noise has 16 bits.
