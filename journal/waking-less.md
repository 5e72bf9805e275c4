# Relays and coordinators wake less often

**The problem.** A quarter of `kestrel`'s central time went in waking, selecting and polling, and 9% in heartbeats. A zone whose relays had processes of their own took 0.024 cores.
The scheduler's counts showed why: that zone's two loops woke 51 times a second, at nearly 400 us each, because every wake finds cold caches. Even a thread that does nothing cost 55 us a wake on this virtual machine.

But for [those at full size](#at-full-size), the figures here are of `kestrel` at 5,000 sources with two coordinators, as real processes on four cores of a busy machine, with 160 s of warm-up unless they say otherwise. Each is one run.
Counts are solid. Times are not: the catalog, which nothing changed, took 0.06 to 0.13 cores in these runs, and the first had a profiler attached. The profiles are async-profiler's, since JFR does not see time in the kernel.

## What woke them

| cause | before | now | how |
| --- | --- | --- | --- |
| reviews of certificates | 32 timers a second for a zone | none | A link is reviewed when it opens, and when a file or the peer's certificate changes. |
| rereading key files | 12 reads a second for a zone, each with a timer | 6, in one wake of each process | The thread's time in the processes of many relays fell from 0.0105 to 0.0034 cores (40 s of warm-up). |
| the owner's heartbeats | 9.7 a second for a zone | 4.1 | See below. That is 17,000 a second for 4,171 zones. |
| a beat's reports | a wake for every few | one every 2 ms | `DatagramInbox` reads a burst by a timer, and stamps all that wait before it handles one. |
| the JVM's sampling of its statistics | 20 a second in each process | none | `-XX:-UsePerfData` saves 0.001 cores a process. |

The lone zone's loops now wake 16 times a second, and those of the other 22 zones 144 times, from 277.

## Heartbeats

| option | a second | result |
| --- | --- | --- |
| Every 250 ms, to both relays. | 9.7 | As it was. |
| Only at each beat, and in reply to a digest. | 1.7 | Not built. A zone that lost both its owner and its successor would begin its search up to a beat later. |
| Every 460 ms to the active relay. | 3.0 | Built (`fec1cfd4`), and the times here are of it. A heartbeat could be only 390 ms late, where it had 600, and `BusyCoordinatorTest` allows no gap over 350 ms. |
| **Every 0.3 s to the active relay, with the same timeout of 850 ms. A standby gets only the reply to its own, at each beat.** | 4.1 | The active relay complains as soon as before. A standby complains 850 ms after the next beat, and no zone is adopted before it has missed a beat anyway. |

Fewer heartbeats had one cost that was not foreseen. A long link learns its loss from its packets, so at 460 ms it stayed short of parity for longer, and `LostPacketsTest` had three late beats, all among the first fifteen after the loss began. The prior now weighs half as much.

## Why the age had risen

The suspect was the collector. Pauses were 20 to 50 ms every 5 to 40 s in each process, which cannot make a median of 0.2 s.
The profile showed instead that two thirds of a relay's time on reports went in answering them with orders and requests. Agents and relays share the bench's cores, so a burst is read over 15 ms late.
Each such report then cost three more datagrams in the same burst, and its zone's digest waited for them. Once late reports counted and bursts were stamped first, the median fell from 0.205 to 0.109 s, and the p99 from 0.38 to 0.15 s.
The stamps alone gained nothing (0.24 s against 0.20, with 40 s of warm-up), since most of the wait is for a processor, before the socket is read.

What is left, by the scheduler's figures for each 20 ms of a beat, is 80 ms in which agents and relays wait for cores twice as long as they run, and then 40 ms for partials, answers and writing them.

## Watches that reconnect

In an overloaded start of 60,000 living servers, three quarters of the clients' samples were TLS handshakes, mostly their first message. A watch opened another stream at every late heartbeat,
and gave it up when the old one spoke, which counted as no failure and so had no pause. It now makes three such tries at once, and then one every 6 s. A closed or unhealthy stream is replaced as soon as before. The gain has not been measured by itself.

## Tried, or weighed, and not kept

| idea | result |
| --- | --- |
| `-XX:CompileThresholdScaling=0.2` | Loops took 11 to 24% less, but the lone zone spent 0.014 cores on compiling instead of 0.003, and so cost more in all. It changes only a process's first minutes. |
| No optimising compiler for relays or the catalog | Not run. SHA-256 and AES have their intrinsics only there, and series need them. |
| Fewer heartbeats to clients | Not built. They take 0.05 cores for 400 clients, whatever the fleet's size, but their interval is part of the API. |

Three smaller changes were kept without a figure of their own. A zone's channels are no longer reordered at every packet, the groups of estimates look through arrays and not objects,
and G1 may keep ten times the live heap (it had shrunk a coordinator's to 144 MB).

## At full size

The baseline `527fb20b` and `2fc61c0f` ran alternately on 32 cores (AMD EPYC) that did nothing else: `kestrel` with 60,000 sources, seed 4801 and 70 s, by `leeway bench --workload w --warmup 160`.
The second has the flat data path and the counting of late reports too, so this is their joint gain. The bench's own judge found no offence, and every run was 100.00% bounded. The referee was not run.

| | baseline | `2fc61c0f` | needed |
| --- | --- | --- | --- |
| central cores | 2.89, 3.07, 2.83 | 2.18, 1.97, 1.87 | 0.6 of the baseline. **It is 0.68.** |
| of which relays | 1.70, 1.79, 1.65 | 1.14, 1.05, 1.02 | |
| of which coordinators | 1.08, 1.18, 1.09 | 0.93, 0.84, 0.77 | |
| of which the catalog | 0.086, 0.071, 0.072 | 0.087, 0.062, 0.065 | |
| the lone zone | 0.025, 0.024, 0.020 | **0.035, 0.024, 0.022** | 0.012 |
| of which compiling | 0.008, 0.006, 0.003 | 0.022, 0.012, 0.011 | |
| a lone relay's memory, MB | 129, 131, 131 | 187, 186, 184 | |
| age p50, s | 0.278, 0.285, 0.273 | 0.164, 0.158, 0.138 | |
| age p99, s | 0.345, 0.351, 0.383 | **0.211**, 0.198, 0.172 | 0.2 |
| sources send, % | 14.50, 13.70, 13.32 | **12.01, 11.92, 12.03** | 11.4 |
| reports, % | 1.93, 1.92, 1.86 | **1.86, 1.84, 1.85** | 1.7 |
| all messages, % | 26.4, 24.8, 23.8 | 14.7, 14.8, 14.7 | |
| off, % | 1.46, 1.43, 1.44 | 1.26, 1.30, 1.25 | no worse |
| allocated by relays, MB a second | 218, 217, 215 | 104, 104, 101 | |
| allocated by coordinators, MB a second | 165, 170, 171 | 86, 89, 87 | |
| withheld by the host, s | 11, 29, 9 | 3, 3, 2 | |

That is six times the floor of 0.33 cores. No one cost stands out in the profiles at 5,000 sources. Collecting garbage is still a tenth.

**The lone zone gained nothing in this window.** Apart from compiling it fell from 0.017 to 0.012 cores, and compiling rose by as much. The likely cause is that code which runs a third as often reaches the optimising compiler
three times as late, and so after the warm-up. That is untested, and a run of ten minutes would show it. Its 55 MB more are probably the price of the larger heap, whose own gain was not measured.

Notices were checked only at 5,000 sources: every spike was told within 250 ms both before and after the changes to waking (175 and 171 spikes), and none was false.

## A second pass

| change | why |
| --- | --- |
| A machine's timer is put off as well as brought forward, and a relay's timeout moves with each heartbeat. | Each beat had several wakes for waits that had already ended. |
| A coordinator places all its zones once a beat, and between beats only those whose relays complain. | Placing took 470 ms of each coordinator's beat in a replay of 250,000 living servers. |
| A max's own part is found again only if its lead may have changed. | It took most of the 240 ms of estimates in the same replay. |
| A watch is written to after the news that is already queued, and its bytes are booked only if the socket does not take them. | A write costs over three times as much as making its event. |

None was timed by itself. [The kernel's arrival times](kernel-arrival-times.md) and [the JVM's settings](jvm-settings.md) were changed with them.

One profiled run of them all at full size (seed 316) had 16 cores, and ran beside another bench. It took 2.62 cores with an age p99 of 0.47 s, so **it shows no gain,** and cannot be held against the runs above. Its shares say what is left:

| relays, 1.31 cores | % | coordinators, 1.17 cores | % |
| --- | --- | --- | --- |
| opening and filing datagrams | 32 | writing to clients, heartbeats included | 19 |
| digests | 15 | digests, partials and answers | 20 |
| estimates | 13 | estimates and notices | 10 |
| reading datagrams; asking for their stamps | 7; 4 | reading links, and waking | 13 |
| polls for second instants | 4 | G1's refinement | 7 |
| collecting garbage | 4 | planning; heartbeats to relays | 5; 4 |

No method of a report's path has over 12% of it, and most of those that lead do little but touch a cold object. A replay spends about 0.75 cores in the state machines, so most of the rest is sockets, seals and waking.
A poll for estimates alone would save about 2% by the profile, and was not built.
