# Where the processor time goes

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

## What is left

- **Ask only a few sources while many are overdue,** and the rest once those have answered promptly.
- **Heartbeats to standby relays** cost about 0.07 cores. Without them a zone whose path is cut would be adopted 0.3 s later, so we kept them.
- **Plans for estimates** cost about 0.12 cores, and plans of pools and bands are sent whole at every beat, about 8 KB a zone.
- **A coordinator's collector** works three times as long as at `fa388a0`, probably because more of each beat's data survives a collection.
- **Summaries are made term by term after the last digest,** which is about 25 ms of every answer's age. They could be added up zone by zone as digests come.

Even all of these would not reach 1 core on this machine.

The bench's figure for relays differs from a deployment's in two ways. It holds 272 relays in a JVM, so it leaves out the idle cost of a JVM for each.
And each of those JVMs reads 272 key files a second, which is 0.03 cores in all.

## To repeat it

    testing/tools/reference-run.py kestrel --seed 501 --seconds 70 --keep k
    ./leeway bench --workload k/workload --starve c1
    ./leeway bench --workload k/workload --starve relays-0 --starved-cores 4

Runs of `c9324813` other than the paired one, the first of `fa388a0`, the first starved one and the trials of collectors had seed 502 and 62 s. Times for each thread came from `/proc`, by a script that was not kept.
