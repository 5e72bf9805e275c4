# 60,000 living servers, with shedding

**The cluster no longer collapses, but it does not carry the load.** With [shedding](shedding.md), three runs were 23%, 38% and 72% usable, against a target of 99.9%.
Without it they were 0%, 0.1% and 30%. No judged run had an offence, and every run failed the bench.

All runs were on a 32-core machine that ran nothing else (AMD EPYC), though its host had other tenants. Each batch had a fresh machine.

    ./leeway bench --series --living --sources 60000 --queries 5000 --seconds 100 --warmup 130 --seed 7703

That puts 6,000 queries, counting the alerts on customers, and measures the 60 s from 130 s on. The surge begins at about 150 s.

## The comparison

The commits ran alternately, with `295e4b20d` first.

| | `295e4b20d` | | | `672ef0715` | | |
| --- | --- | --- | --- | --- | --- | --- |
| run | 1 | 2 | 3 | 1 | 2 | 3 |
| usable, % | 0.12 | 29.68 | 0.00 | 37.95 | 71.78 | 22.57 |
| away from the surge | 0.20 | 28.51 | 0.00 | 49.57 | 74.41 | 28.69 |
| the worst 10 s | 0.00 | 8.25 | 0.00 | 14.26 | 62.53 | 9.35 |
| the worst kind of query | 0.00 | 19.36 | 0.00 | 13.33 | 45.43 | 4.74 |
| alerts on memory | 0.17 | 36.58 | 0.00 | 94.23 | 99.67 | 90.18 |
| alerts on one customer | 0.00 | 28.67 | 0.00 | 68.35 | 99.07 | 34.07 |
| evictions logged | 9 | 0 | 15 | 0 | 0 | 0 |
| writes never acknowledged | 0 | 0 | 0 | 83 | 83 | 96 |
| age, p50, s | 1.78 | 1.24 | none | 0.98 | 1.00 | 0.98 |
| age, p99, s | 2.40 | 2.85 | none | 1.70 | 1.46 | 1.55 |
| reports, % of streaming | 3.00 | 9.41 | 0.98 | 12.74 | 10.94 | 12.81 |
| coordinators' cores | 5.09 | 4.79 | 4.62 | 3.74 | 3.92 | 3.49 |
| central cores | 9.15 | 9.59 | 7.99 | 9.06 | 8.96 | 8.97 |
| the fleet's cores, with its collector | 7.24 | 6.80 | 7.06 | 6.39 | 5.61 | 7.04 |
| the replay's worst lag, s | 6.6 | 4.6 | 5.7 | 7.0 | 6.8 | 7.1 |
| the same, once compiled | 0.41 | 3.56 | 0.39 | 2.03 | 0.31 | 2.25 |
| processors' wait for the host, core-seconds | 230 | 121 | 87 | 222 | 20 | 47 |

Every run failed because its replay lagged by more than 0.5 s, and those with shedding also for their writes. A put is refused while queries like it are shed,
and some were shed at every look from 30 s on. The few reports of a collapsed cluster are no saving, since most of its zones were silent.

## Where the time went

These are percentages of the measured time, by the last answer that a client held. A separate script read them from the record. It does not leave out new queries, and is within 0.4 of the judge.

| | `295e4b20d` | | | `672ef0715` | | |
| --- | --- | --- | --- | --- | --- | --- |
| `overloaded` | | | | 60.3 | 26.6 | 72.8 |
| `expired` | 17.8 | 59.3 | 11.0 | 1.5 | 0.9 | 4.0 |
| `zone_silent` | 48.2 | 8.8 | 79.0 | 0.3 | under 0.1 | 0.5 |
| `catalog_unconfirmed` | 24.3 | under 0.5 | 10.0 | under 0.1 | under 0.1 | under 0.1 |

So nearly all that is lost is now shed, and says so. This is how many of about 6,000 queries were shed, with the headroom in brackets:

| at | 30 s | 60 s | 90 s | 120 s | 140 s | 160 s | 180 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| run 1 | 5,516 (42%) | 5,466 (18%) | 5,423 (0%) | 4,958 (27%) | 4,175 (3%) | 4,815 (0%) | 4,693 (21%) |
| run 2 | 5,125 (20%) | 1,820 (0%) | 721 (16%) | 701 (18%) | 1,043 (27%) | 906 (8%) | 994 (30%) |
| run 3 | 5,167 (0%) | 5,103 (29%) | 4,588 (0%) | 1,805 (0%) | 1,144 (0%) | 5,181 (35%) | 4,898 (28%) |

- **The first step is a cold start.** All the queries are registered before any server has a value, and within 30 s over 5,000 are shed.
- **Most of the work does not go when queries are shed.** With under a tenth of them served, the headroom was at most 42%. What takes the rest was not profiled at this size.
  Shed terms are not planned, so their digests may stay large. The many reports fit that guess, but do not prove it.
- **The level falls far and climbs slowly.** It grows in proportion to the weight that is served, and the lightest queries are served first. In run 3, 1,805 shed became 4,183 within 10 s, before the surge.
- **Alerts are shed too.** Run 2 shows that they can fit, but in runs 1 and 3 the level stayed below them for much of the time.
- **The whole load was never seen to fit.** With 5,300 queries or more served, the headroom was under 20%.

## The runs before it

These had seed 7702. The first three shared a machine, as did the next two.

| commit | usable | what happened |
| --- | --- | --- |
| `f6e1a1e52`, with the mends of late zones and refused replays | not judged | The clients ran out of memory. The host starved this run, by 2,567 core-seconds. |
| the same | not judged | 4,489 queries were admitted by the end, and about 400 were bounded. The clients did not finish. |
| the same | not judged | The clients ran out of memory. |
| `7c593ba9d`, with neither shedding nor pacing | 0.01% | 11 evictions, and nearly all servers silent from 50 s on. 261 writes were never acknowledged. |
| `7c593ba9d` | 65.0% | Alerts were 97 to 98% usable, and nobody was evicted. Only 4,498 queries were admitted, and 1,604 writes never were. |
| `e12ced03c`, with `--coordinators 8` | 52.2% | Alerts were 94% usable, and nobody was evicted. 5,507 queries were admitted, and 730 writes never were. |

The last two shares flatter the cluster. A put that waits behind its client's refused ones is not yet sent, so its query is owed no answer.

**The first three runs found a fault of the bench.** After the end its clients went on with their backlog of puts, for up to 30 s each, and kept every answer that came meanwhile.
They now give up the backlog and keep nothing, so such a run is judged, and fails for its writes. The later runs had that mend, and the lines of progress that give the headroom.
Those three also lacked `e3266a257`, which works out the order of shedding once a beat.

**Pacing looked like the cause, and was not.** With pacing and shedding off, the cluster collapsed. In the comparison, which has the cheaper refusals of `4135a8463`, all 6,000 were admitted before the first step.

**Twice the coordinators did not help,** in one run. Whenever nothing was shed, 400 to 900 puts were admitted within 10 s, and 1,900 to 4,000 queries were then shed.
A new query's cost may come some beats after its put, where the pacer does not see it. That was not tested.

## What these runs do not show

`149041e4` was [71%, 97% and 98% usable](late-beats.md) with seed 7702, which is better than this. It was not run again here, and the cost that has been added since was not traced.
The fleet, the relays and the coordinators share one machine, so a lagging fleet can make answers late. The two worse runs with shedding were those in which it lagged by 2 s after compiling.
