# An answer that is worth having while members are missing

## The problem

In a fleet of 60,000 some server is always down. Every large query was therefore always `widened`, by the metric's whole
range for each missing member, and a controller that waited for `bounded` never acted. We also stopped probing such a query,
so the part over those that did report was wide as well.

## What a missing member costs

A source may declare an upper limit of its own, which the roster keeps. A missing member is then an ordinary reading whose interval is
its own range, and the reductions that combine readings combine it too. Sums, extremes, counts, quantiles and ratios need no second
set of rules. A member that was last heard above its limit has an open end, as one outside the metric's range already had.

There is no lower limit. No workload has a use for one, and it would double what the roster keeps.

## Leaving room

The whole interval is the interval over those that reported, plus the ranges of the missing. To fit the bound, the first has to shrink:
by tighter filters, which cost a report for each member that leaves one, or by probes, which cost a report for each zone at every beat.
`LiveTerm.shareBesideMissing` shrinks a term's allowance, down to a least share, and probes do the rest.

`weathered` with 9,000 sources and seed 2, replayed, one run each:

| least share | updates | probe sums | all reports | in bound | large sums in bound |
| --- | --- | --- | --- | --- | --- |
| 1 (probes alone) | 0.58 | 0.32 | 1.52 | 93.2% | 99.9% |
| **0.4** | 0.66 | 0.17 | 1.40 | 93.3% | 99.9% |
| 0.01 (filters alone) | 0.70 | 0.12 | 1.36 | 93.3% | 99.9% |

We expected the last row to be the dearest, and here it is the cheapest by a little. We kept 0.4 because a term with almost no room
would otherwise have nearly every member report at every beat. That is reasoning: this workload does not show it.

Where the missing cannot fit whatever the others do, no room is left for them, and probes aim at the interval over those that
reported. That is the one a tolerant query acts on.

## Quantiles

We had assumed that one dead server costs a quantile one rank, and so next to nothing. With one of 600 dead in `./leeway up`, a p99 took
the reports from 2.0% to 11.0%. Members far from the quantile may roam freely, the next rank was among them, and so the whole interval
reached as far as they might, and everybody was probed at each beat. The band that members must keep out of now stretches over the ranks
that the missing can reach.

## One check for a controller

An answer has `act_on` only if the query tolerates as many as are missing. It names the whole interval if that is within the bound, and
otherwise the interval over those that reported, if that is. The whole interval comes first because it is certain. In the
same way an alert that the whole interval decides is never overruled by the tolerance. The status still says `widened`, so a
client that does not know of `act_on` loses nothing.

## Names

An answer names up to 100 of the missing, and the API lists them all. As strings in partials, each name would cross the network for each
term at each beat. A bitmap for each term costs as much with one missing as with all. So a partial lists positions in the roster, which every
coordinator has, and a name is looked up when an answer is written. We did not build the other two.

The history now keeps `reported` and `act_on` too, and holds about 580,000 answers in the memory that held 900,000.

## Not waiting for the dead

A relay waited until its deadline for a source that had been silent for minutes, so one dead server delayed every answer of its zone at
every beat. It no longer waits for a source that it knows to be dead. A query that tolerates its missing members then waits for late
reports and probes as a bounded one does.

## Without a quorum

A coordinator that cannot confirm the catalog cannot know who has joined. Its whole interval is therefore open at both ends and `act_on` is
null, but it still gives the interval over those that reported, and says that the catalog is unconfirmed. Reads of the catalog stay
linearizable unless the caller asks for `stale=true`.

### The last coordinator

When two of three machines die, the third loses the catalog and its peers at once. It cannot learn whether it has been evicted.

| option | outcome |
| --- | --- |
| Hang up on its relays after three beats, so that they find the real owner (at first) | If the others are dead, nobody hears the relays, and operators are blind. |
| Keep the relays, and rely on their links to the successor | If the successor is cut off too, the zone never reaches the healthy side. |
| Keep the relays, and name every coordinator as a candidate in their route (chosen) | Relays link to all and follow the newest route, so a healthy side wins if there is one. No frame changes. |

A relay sends each candidate a heartbeat at every beat, so the coordinator also learns how much of the fleet can reach it. With under half, it
takes itself to be the one that is cut off, and gives no interval. With half or more it reports the sources that it
really hears. That is true even inside a cut region that holds most of the fleet, although the referee's `lease_assumed` assumes that nobody
can hear such sources. `MissingMembersTest` has both the last coordinator, and an owner and successor that are cut off together.

## A check that was wrong

`LivingWithMissing` asks that an answer be within its bound whenever its dead leave room. It excused a dead member that was last heard
outside its range by seeing that the interval was open. In seed 1109 that member was in a ratio's denominator, where an open end gives the
closed interval [0, 0.33]. The check now looks at the member.

## At full size

`weathered` with 60,000 sources and seed 62, replayed in the simulation and judged by the referee, one run each. None had an offence.

| | large sums in bound | in bound | usable | unaffected | reports | sources' messages |
| --- | --- | --- | --- | --- | --- | --- |
| target | 99.5% | 90% | 99.9% | 99.9% | 2.5 | 12 |
| `11d6be1` | 100% | 92.2% | 99.99% | 100% | 2.51 | 11.3 |
| `df146a5`, which has group reports | 100% | 92.2% | 99.99% | 100% | 2.20 | 11.3 |
| `11d6be1` with `planet`'s network | 99.2% | 91.9% | 99.91% | 99.99% | 4.57 | 11.5 |

One real run (seed 61, `3c2fd5c`), on a machine so overloaded that thousands of sources starved, had no offence but was usable only 83.9% of the time.

## To repeat it

```sh
./leeway replay --workload weathered-9k-s2 --record record --clock-error 1ms
```
