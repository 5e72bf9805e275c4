# Bursts of late answers at 60,000 servers

**Five of six bursts came while one virtual machine was short of processor time. The sixth is the product's: the first beat of the surge.**
None was traced to the timeline, a snapshot or a new session. Nothing was changed for them, and the target of 99.9% is still missed.

## The problem

With [the shared beat](the-coordinators-own-thread.md), 60,000 living servers of series on 17 machines were 98.8% usable, and about 99.8% in calm stretches.
The rest was lost in bursts of one to three beats, in which thousands of answers were `expired` or `zone_silent`, though the coordinators' threads were under 40% busy.

## The method

The profiler's samples of all 28 processes were laid on one clock, in tenths of a second after each beat, beside the collectors' pauses and each thread's wait for a processor (`schedstat`, read every 5 s).
The answers themselves had been counted only for each 9 s, so a burst is matched to its beats by their work. The hosts' stolen time was not recorded.
We infer it from waits that rose two to fifteen times, in machines whose processes used under two cores.

## What was late

A zone is dark at 550 ms after its beat, and the last answers expire at 1.2 s. In a calm beat the busiest relays have finished at about 300 ms.

| beats, s from the start | what was late | evidence |
| --- | --- | --- |
| 86.8 and 90.4 | One machine of agents and relays. | Its relays worked until 700 ms. Its threads waited 5 s in 5 s, against 2 s when calm. |
| 99.4 and 101.2 | The same machine. | Its relays worked until 1.1 s, and then 600 ms. Its threads waited 11 s. A pause of its collector took 169 ms, against a median of 44. |
| 149.8 and 151.6 | [The surge's first beat.](#the-surge) | Every relay did three times its usual work, and all four coordinators' own threads were busy for the whole beat. |
| 164.2 | One coordinator's machine. | It was still summarising at 846 ms, when a pause of 225 ms began. Its threads waited 5.6 s, against 0.5 s. The others had nothing to do until the deadline. |
| 182.2 | The same machine. | It was still sending its partial at 772 ms, when a pause of 311 ms began. Its threads waited 7.9 s. |
| probably 185.8 | The same machine. | Its partials went out until 900 ms, with no pause. Its threads waited 5.7 s. This is the least certain row. |

**The long pauses were an effect.** That of 311 ms took 0.73 s of processor time, so the collector had 2.3 of its 8 cores. An earlier one took 0.49 s in 63 ms. Pauses of 50 to 110 ms come about every 17 s, in calm stretches too.

**The periodic work did no harm.** One coordinator made a snapshot at 80 s, in a calm stretch. The slow one made another at 185 s, on a thread of its own, when its waits had been high for 30 s.
The timeline was tidied at 72 s, with no burst. No log has a move, a change of relay or an eviction, and no sample is of a zone being adopted.

**Drafting again follows lateness, and adds to it.** At 99.4 s the evaluators had 111 to 120 samples each, against 15 to 35. A third were for alerts and their pages, which look up every missing server's last report.
But the last digests came at the deadline, so the queries of those zones were lost in any case. Whether the work made others late cannot be told from these records. [Holding drafts back](pacing-by-time.md#late-zones) had gained nothing.

An earlier run shows the same three kinds. There one process of relays was slow at 105 s and from 123 to 128 s, and the surge had the same shape.

## The surge

When the unknown customer arrives, the filters no longer fit. The relays answer probes from 500 ms until the next beat, and decode their readings again to do so. The coordinators' own threads summarise amendment after amendment.
Two coordinators' evaluators had 125 and 131 samples, and the others' 24 and 32. Most were spent merging terms with all their keys, and ranking them.

It was the same two in both runs, because of the bench. Query *n* is a ranking if *n* leaves 2 when divided by 6, and its client goes to coordinator *n* modulo 4. So two coordinators have all the rankings.

## What might help

None of these was tried, since only the full size could show a gain.

| option | what is known |
| --- | --- |
| Spread the active relays over the bench's processes. | A zone's first relay to connect becomes active, so one process of a pair can take all. Two of twelve were idle, and the busiest had twice the mean. An even spread should halve the 300 ms. [The bench now does that.](behind-is-not-broken.md#active-relays) |
| Have a relay vouch for its leases before it works out its digest. | A slow relay's zone would then be awaited until the deadline, and not be dark at 550 ms. It needs a new frame, and does nothing if the agents are late too. |
| Merge a ranking's term once for each pass of probes, and not for each amendment. | It would spare the evaluators in the surge, but neither the relays nor the coordinators' own threads. |

## The sharing, on real processes

These runs were on five cores of a crowded machine, with three coordinators that were told of eight cores, and heaps of 512 MB without G1's refinement. So they show only whether answers were right.
In all but the first, the build was altered to give every task a helper, so that even small digests were held for the workers.

| run | result |
| --- | --- |
| 500 living servers of series, 1,220 queries, and the bench's faults (seed 40201) | No offence. There was no full collection, and the longest pause was 194 ms. |
| The same, with the customers' alerts put at 76 s, one coordinator starved, and a further pause and kill | No offence. The fifth evaluator started 54 s after the others. |
| The same, with all three coordinators and a busy loop on one core | No offence, though zones changed owner while up to three quarters of the queries were shed. The bench failed: 682 puts were never acknowledged, and 47% of answers were usable. For 43 s of the start no coordinator had a write confirmed, which was not traced. |
| 1,500 servers of gauges with spikes, churn and faults, at the bench's own heap (seed 40204) | No offence, with 86,896 estimates. |

**The catalog's position** reached its file 5 to 97 ms after the second of two writes was acknowledged, in 24 tries. Three times, the catalog and its only coordinator were killed just after a write, and the catalog came back on an earlier disk.
That was noticed each time. To go unnoticed, the disk must have been copied in the last tenth of a second of writes, and every witness killed within it. `ReadingFileTest` now requires that the last position of a burst is saved.

**Puts** of 500 rules to a new `leeway up` of 600 servers, all on two cores, took 60 s both with the pacer and at `0c237e072`. Of 1,500 more, 338 had room. With the pacer they took about 145 s, while the machine grew busier.
At `0c237e072`, `leeway apply` made as many in 78 s, and then stopped because the coordinators were shedding.

**Over long links, on slower machines, 873 of 6,000 puts were never admitted** in 380 s at 60,000 servers, though the status showed 42% of headroom at one look. On the two coordinators that were read,
puts were 4 to 24% of the own thread's samples until the windows had filled, and about 1% from then on. That fits the pacer's floor of four puts a beat at each coordinator, which is all that a token gets under 30% of headroom.
The headroom at each beat was not recorded, so that is not proven. Long links narrow the pacer further: a beat closed at about 1 s, plans then took until 1.6 s, and `Retry-After` has only whole seconds.
It was left as it is, since a smaller reserve could bring back [the cycle of shedding](pacing-by-time.md#the-problem).

The tests of [the shared beat](the-coordinators-own-thread.md) and of [the pacer](pacing-by-time.md) were read again, and none has been eased.
