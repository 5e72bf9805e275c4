# Where the processor time goes

The code that this tuned was replaced by [cells](cells.md). This entry describes the code at `4751128b`.

## The problem

At `fa388a0`, `kestrel`'s coordinators and relays together took 1.3 to 1.75 cores. With group reports they took 2.5, and 3.1 with
estimates. The target is 1. **It is missed, and so is the cost of `fa388a0`.** This entry has the profile, what was won back, and what was tried in vain.

All runs had 14 cores of a virtual machine whose other 18 were busy. On 14 cores the bench spreads reports over 188 ms and not 50, so these ages
cannot be held against the target. The same code varied by a fifth from run to run. So the simulated fleet's cores are given as a yardstick, and
close comparisons were made **within one run**, with different builds or flags in different processes.

## The profile

async-profiler, which sees the kernel and the JVM's own threads, at `ff7000a1` with estimates on. Shares are of each role's whole time, from 40 to 70 s.

| relays, 1.23 cores | share | coordinators, 1.38 cores | share |
| --- | --- | --- | --- |
| opening and filing reports | 20% | the compiler | 10% |
| making digests, a quarter of it for probes | 16% | the collector | 7% |
| estimates | 13% | estimates, with writing them to clients | 18% |
| waking, and reading sockets | 19% | planning filters | 13% |
| the collector | 8% | taking in digests, and summaries | 12% |
| looking over its links at each poll | 5% | heartbeats to relays and clients | 8% |
| the compiler | 3% | building and writing answers | 7% |

ZooKeeper takes 0.06 cores. No method has more than 6%. Two things explain most of it:

- **Everything is cold.** Each source's state is touched once in 1.8 s, so nearly every pointer is a cache miss. A report costs a relay 7 µs, of which HMAC is under 1.
- **Waking is dear.** A small frame costs about 27 µs to write in a run of them, and about 100 µs alone. A beat has 4,400 heartbeats to relays, 2,900 to clients,
  and 5,000 estimates.

## What we changed

| change | evidence |
| --- | --- |
| A zone's values are in flat arrays (`ZoneValues`), and kept groups are worked out as their digest arrives (`d5a72375`) | Intervals, most of them made while adding up, had been a quarter of a relay's garbage. First digests fell from 12% of relays to 8.5–10%, and summaries from 6% of coordinators to 3.5–4% |
| The reply to a probe does not look again at every source and band (`55c37c36`) | with the above, from 4.1% to 2.0% |
| A relay looks over its links only when something is due (`7e0e0c47`), and drains its socket only then (`4a05d008`) | from 5.0% to 2.2%, and one system call fewer a poll |
| A plan with the same groups keeps them (`c9324813`) | about 1% |
| Ceilings are applied zone by zone (`357af699`) | from 5.4% to 3.3%, orders included |
| The history's thread is not woken for estimates (`02460f2b`) | from 0.042 cores to 0.013 |
| Servers' JVMs inline less (`b4ebd207`) | see below |

One run had half of the processes at `c9324813`, and half with those seven commits reverted:

| cores of the state machines' threads | without | with |
| --- | --- | --- |
| a process of relays | 0.55 | 0.48 |
| two coordinators | 0.210, 0.213 | 0.212, 0.204 |

So relays gained about 13%, though two equal processes have differed by as much. **The coordinators' threads gained nothing that this run could show.**

The second coordinator in each cell had `-XX:InlineSmallCode=800 -XX:FreqInlineSize=150 -XX:LoopUnrollLimit=0`. Its optimising compiler had used
16 or 17 s by the end, against 25 or 26 s, and its own thread was no slower. That matters most at a start and on a starved machine. The `leeway` script
and the bench now give these flags to every server.

| whole runs, in this order | estimates | coordinators | relays | the fleet | age p50 | age p99 | bounded |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ff7000a1`, profiled | on | 1.38 | 1.23 | 1.51 | 0.275 s | 0.354 s | 100% |
| `fa388a0` | none | 0.66 | 0.74 | 1.34 | 0.235 s | 0.274 s | 100% |
| `c9324813` | off | 1.04 | 0.89 | 1.53 | 0.292 s | 0.325 s | 100% |
| `b4ebd207`, profiled | on | 1.34 | 1.23 | 1.60 | 0.310 s | 0.436 s | 100% |
| `fa388a0` | none | 0.70 | 0.81 | 1.43 | 0.264 s | 0.335 s | 100% |

Labelled series and other features arrived between the first row and the fourth. Against the fleet the cost fell by 7%, which is within the spread.
One more run is left out: something else took its cores, and its replay fell 49 s behind.

## What did not work

| tried | result |
| --- | --- |
| G1 with huge pages for relays, in place of ZGC | no cheaper (1.34 cores), with pauses of 50 ms |
| Shenandoah with huge pages and compressed pointers | no cheaper (1.30 cores) |
| The serial or the parallel collector for a coordinator | its thread was no faster; pauses of 90 and 22 ms, against G1's 6 to 34 |
| A coordinator without the optimising compiler | its thread took 0.32 cores, against 0.22 |
| A whole plan only at every third beat (a replay of 9,600 sources) | 41% more probes, which make answers older, and 1.6% more reports |
| Agents' alarms planned only at every third beat (the same) | it would save 4% of coordinators, but 99.1% of spikes were told in time, against 100% |

We had expected huge pages and smaller pointers to help most. We had also expected much from HMAC and from the maps keyed by groups, which are 2% and about 4%.

## Starving a process

`--starve` confines a process to a few cores, each with a busy loop. The target is 99% bounded.

| starved | commit | bounded | what happened |
| --- | --- | --- | --- |
| `c1` and `relays-0` together, on 4 cores | `aae4f03f` | **86.9%** | it had not finished warming up at 40 s |
| `c1`, on 2 cores | `aae4f03f` | **96.8%** | one bad beat |
| `c1`, on 2 cores | `b4ebd207` | **97.7%** | one bad beat |
| `relays-0`, on 4 cores | `c9324813` | 100% | but **the bench failed the run**: its replay had fallen 1.1 s behind |
| `relays-0`, on 4 cores | `b4ebd207` | 100% | age p99 0.45 s |

A starved coordinator kept its zones after the warm-up, and its answers were 60 to 140 ms older. Both bad beats came at the same point of the workload. The simulated
agents, left with 12 cores, sent their reports up to 350 ms late, and lost their leases. So the option does not yet keep the fleet clear of the starvation on so small a machine.

Leeway made those beats worse. Relays took the late reports for lost, and sent about 15,000 to 23,000 more datagrams, which drew 8,000 to 10,000 repeated reports.

A start is the weak point: on 10 or 12 cores it took 13 to 31 s after the first queries until all were bounded, while every JVM was compiling.

## A second attempt

It began at `f8072840` and ended at `f8a8a079`. **It took about 30 ms off the way from the last digest to a client, and about a tenth off
a coordinator's time. Both targets are still missed.**

These runs had 16 cores, and so a spread of 165 ms. The machine's load average was between 26 and 110, and the same code varied by a quarter.
The simulated fleet ran late: the last digest came 235 to 310 ms after the beat. So an age says more of the machine than of the code, and
the time **after the last digest** is the figure to compare. It came from logging that was not kept.

### What we changed

Times are ms of processor time a beat for one coordinator, from runs in which two coordinators had the change and two did not.

| change | without | with |
| --- | --- | --- |
| Sums, maxes and mins are added up as each zone's first digest arrives (`RunningSummaries`, `e306db25`) | 35 to 42 after the last digest | 4 or 5 after it, and 15 before it |
| Prices settle in flat arrays (`Market`, `305731d3`) | 54 | under 7 |
| Estimates are made only of watched queries (`5167e2ae`) | 41 | 18 |
| A plan for estimates keeps the last one's groups (the same commit) | 42 | 28 |
| the coordinator's own thread, in cores | 0.291, 0.289 | 0.267, 0.259 |
| its whole process, in cores | 0.502, 0.501 | 0.472, 0.453 |

- A running summary is dropped once one of its zones sends a second digest. So a beat with late reports costs what it did, and the 15 ms as well.
- A new watch may have no estimates until its next answer. Before, it had none until the value next moved.
- A relay recounts only the pools whose centres a group's report moves (`f8a8a079`), which had made a quarter of its garbage. And it looks
  through its sources for roster requests only when a report brings news (`2255ff70`), which had been 1% of its time.
  With 30,000 sources, a process was collected every 23 to 29 s, against 12 to 18 s in an earlier run. **No run could show that the relays' threads gained anything.**

A replay of `kestrel` with 9,600 sources prints the same before and after. Replays of `planet` and `weathered` with 6,000 differ by under 0.01 points in
`coordinator_reports`, 0.0003 in `off_share_all` and 4 ms in any recovery.

### Whole runs

| in this order | load | coordinators | relays | the fleet | age p50 | of it, after the last digest | age p99 | bounded | reports | off share |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| after, profiled, with other collectors in three processes | 65 | 1.72 | 1.51 | 2.01 | 0.305 s | 42 ms | 0.374 s | 100% | 2.03% | 1.35% |
| `fa388a0` | 110 | 0.81 | 0.70 | 1.42 | 0.230 s | | 0.305 s | 100% | 1.67% | |
| after | 66 | 1.49 | 1.37 | 2.12 | 0.302 s | | 0.349 s | 100% | 1.75% | 1.45% |
| before | 27 | 1.52 | 1.23 | 1.88 | 0.279 s | | 0.344 s | 100% | 1.80% | 1.34% |
| after | 55 | 1.77 | 1.54 | 2.12 | 0.371 s | | 0.563 s | 99.91% | 2.15% | 1.53% |
| before | 30 | 1.87 | 1.58 | 2.19 | 0.335 s | | 0.398 s | 100% | 1.88% | 1.49% |
| after | 67 | 1.41 | 1.25 | 1.87 | 0.296 s | 43 ms | 0.416 s | 100% | 1.87% | 1.46% |
| before | 96 | 1.92 | 1.65 | 2.21 | 0.373 s | 79 ms | 0.477 s | 100% | 1.87% | 1.42% |
| after | 88 | 1.71 | 1.52 | 2.16 | 0.364 s | 56 ms | 0.470 s | 100% | 1.83% | 1.46% |
| before | 44 | 1.97 | 1.62 | 2.28 | 0.354 s | 79 ms | 0.462 s | **96.7%** | 1.98% | 1.40% |
| after, with `c1` starved | 96 | 2.29 | 1.85 | 2.16 | 0.451 s | | 0.975 s | **93.1%** | 3.23% | 1.76% |

The load is the machine's, at the end of the run. Over the four pairs, coordinators took 1.60 cores against 1.82, and relays 1.42 against 1.52, while the fleet
took 2.07 against 2.14. **The pairs show no gain in whole ages:** the mean p50 is 0.333 s against 0.335 s. The first two runs of the pairs that are marked "after", and the starved one, also
had the earlier hand-over of answers that is listed below.

Four profiled runs with mixed builds or flags were 100%, 1.4%, 86.9% and 96.6% bounded. The second and third shared their cores with a test suite. No run broke a promise that the bench
checks, except that the second fell 11 s behind and is void.

### What did not work

| tried | result |
| --- | --- |
| Coalescing wake-ups: a loop that goes idle twice in a millisecond sleeps for the rest of it | A process of relays woke 3,900 times a beat, against 6,500, but waking cost no less: 106 ms a beat for 22,000 sources, against 125 for 38,000. A coordinator woke a quarter more often. Reports already arrive in bursts here. It might help a relay that has a machine to itself, which we did not measure |
| Shenandoah with huge pages for relays, beside ZGC in the same run | opening and filing reports took 276 ms a beat, against 283. So it is not the size of pages |
| ZGC with `ZAllocationSpikeTolerance=1` | no fewer collections |
| Shenandoah for a coordinator | 0.52 cores, against 0.40 |
| A heap of 1 GB for a coordinator, in place of 512 MB | 0.387 cores against 0.398, for 400 MB more |
| Three threads for its collector, in place of eight | the same |
| Handing a turn's answers to clients before its statistics and probes | worth about 4 ms by the profile, which no run could show. Left out |

### What is left

These are from the last profiles, as shares of coordinators and relays together. None is large, and all of them would not reach 1 core.

- **Opening and filing reports, about 10%.** We count some 40 objects that a report touches in a relay, all cold. Flat arrays in roster order would
  have to reach into the authenticated channels as well.
- **Making digests, 7%, and the relays' part in estimates, 5%.** Kestrel's 3,134 terms have 147,000 slices and 114,000 distinct groups, so little is shared.
- **The coordinators' compilers and collectors, 15%.** The compilers are still busy 70 s after the start.
- **Planning filters, 6%.** Sending only what changed would save about a third of it, with the relays' reading of plans, and needs a new frame.
- **Heartbeats to relays and clients, 4% at the coordinators.** Few could be left out for other traffic, since an active relay gets one plan a beat, and a client's estimates come in bunches.
  Without those to standby relays, a zone whose path is cut would be adopted 0.3 s later.
- **Estimates cannot be flushed together.** There is about one for each query in a beat, so holding each for 10 ms would add about 0.5 points to the off share.

The bench's figure for relays differs from a deployment's in two ways. It holds 272 relays in a JVM, so it leaves out the idle cost of a JVM for each.
And each of those JVMs reads 272 key files a second, which is 0.03 cores in all.

## To repeat it

    testing/tools/reference-run.py kestrel --seed 501 --seconds 70 --keep k
    ./leeway bench --workload k/workload --starve c1
    ./leeway bench --workload k/workload --starve relays-0 --starved-cores 4

The second attempt had seed 601 and 70 s. Runs of `c9324813` other than the paired one, the first of `fa388a0`, the first starved one and the trials of collectors had seed 502 and 62 s. Times for each thread came from `/proc`, by a script that was not kept.
