# A round of speed

## Questions for separate machines

Each was written before the machines were borrowed. One machine of 32 cores cannot answer them, since its fleet takes the cores that a coordinator needs in a burst, and a million servers do not fit.

1. When one of four coordinators is killed in the surge, at 60,000 servers of series, what do the other three spend their time on, and how soon are answers usable again? That takes 17 machines.
2. With a million living servers of gauges, where does each of 16 real coordinators spend its time? That takes 53 machines.
3. After each large change, what is the answer to those two, and to the first with 240,000 servers of gauges?
4. Over `planet`'s links, with its faults, are 60,000 servers of series 99.9% usable? That takes 25 machines.

## The main job, on one machine

    ./leeway bench --series --living --sources 60000 --queries 5000 --seconds 100 --warmup 130 --seed N

[The limit](where-the-time-goes.md#the-limit) is as it was counted before: 40 ms for a typical answer, 0.3 s for the slowest 1%, and 0.45 cores.
*Before* is one run of `3247eeff8` under async-profiler, with seed 12001. *After* is one of `490722a4b` under `where-time-goes.py`, with seed 12005, whose host withheld under 1% of the time. They ran two hours apart.

| | limit | before | after | times the limit |
| --- | --- | --- | --- | --- |
| usable; its worst 10 s | | 98.50; 95.26% | 99.88; 99.81% | |
| a typical answer's age | 40 ms | 630 | 507 | 13 |
| the slowest 1% | 300 ms | 1,048 | 855 | 3 |
| coordinators' cores; garbage | 0.1 | 4.6; 1.06 GB/s | 3.8; 0.77 GB/s | 38 |
| relays' cores | 0.35 | 4.7 | 3.3 | 9 |
| the fleet's worst lag | | 11.5 s | 0.64 s | |

Each cell below is half, 90% and the last of the threads' beats. The two profilers count a little differently, so only large changes mean much.

| ms after the beat | before | after | tail after |
| --- | --- | --- | --- |
| agents send their reports | 334, 938, 1,790 | 207, 340, 819 | 479 |
| relays send their digests | 438, 762, 1,030 | 402, 688, 969 | 281 |
| coordinators apply the digests | 482, 782, 946 | 305, 397, 779 | 382 |
| coordinators make their partials | 642, 966, 1,686 | 623, 835, 1,018 | 183 |
| coordinators answer | 762, 1,178, 1,594 | 547, 703, 1,432 | 729 |
| coordinators plan the next beat | 850, 1,154, 1,514 | 756, 981, 1,129 | 148 |
| clients have usable answers | | 527, 624, 1,103 | 479 |

| threads | count | busy ms a beat, before | after | the busiest | until 90% are done, ms | computing | in the kernel | waiting for a core | idle or collecting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| agents | 64 | 77 | 76 | 78 | 340 | 5% | 1% | 6% | 88% |
| relays | 32 | 210 | 168 | 215 | 688 | 21% | 2% | 9% | 68% |
| coordinators' own | 4 | 447 | 478 | 486 | 703 | 39% | 5% | 11% | 46% |
| their workers | 28 | 30 | 30 | 35 | 703 | 4% | 0% | 2% | 94% |
| their evaluators | 20 | 105 | 91 | 109 | 703 | 10% | 0% | 5% | 84% |

**Threads mostly wait, for the reports.** The bench spreads those over 350 ms, and a typical answer follows the last of them by about 160 ms. The last answers are those that need a probe or a late report.

**The coordinator's own thread is no lighter.** Its "after" includes the surge, which its "before" does not, but no gain is shown there. The gains are in the relays, in the evaluators, in the first scrape, and above all in what lateness, a takeover and a cold start cost.

Each stage has an entry, with each change's own gain as far as that was measured: [agents](first-scrapes-and-drafts.md), [relays](lighter-relays.md), [digests](from-a-digest-to-a-term.md), [answers](less-work-for-an-answer.md),
[the roster](following-the-roster.md), [takeovers](taking-over.md), [late zones](what-a-late-zone-costs.md) and [the heap](the-coordinators-heap.md). No change was measured by itself at full size.

### Three alternate pairs

The old code is `3247eeff8`, and the new `e1533570e`. Each cell has the old and then the new. No run had an offence, and all six failed for the fleet's lag.

| seed | wait, s | usable, % | worst 10 s | age p50, s | p99 | coordinators' cores | relays' | lag, s | writes never acknowledged |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12031 | 668, 639 | 80.01, 98.19 | 62.8, 91.7 | 0.79, 0.69 | 2.17, 2.40 | 5.8, 5.0 | 4.8, 3.8 | 9.9, 6.9 | 2,505, 0 |
| 12032 | 128, 64 | 95.12, 99.80 | 94.3, 99.6 | 0.80, 0.64 | 1.13, 1.06 | 6.1, 4.4 | 4.9, 3.7 | 13.5, 1.9 | 54, 0 |
| 12033 | 5, 2 | 98.59, 99.90 | 93.9, 99.8 | 0.69, 0.57 | 1.50, 0.80 | 4.6, 3.7 | 4.6, 3.2 | 10.9, 1.4 | 0, 0 |

The new code had a little less wait in each pair. In the first, the old code served only about 1,700 queries until the measured minute, and the new code's status went unanswered at one look in the warm-up.

### Every run on the way

*Wait* is how long the virtual cores waited for the host's, where that is known.

| commit | seed | wait | spread | usable | lag | central cores |
| --- | --- | --- | --- | --- | --- | --- |
| `60b8c983f` | 12002 | 27 s | 210 ms | 97.46% | 2.0 s | 9.8 |
| about `baa93646b`, profiled | 12003 | 400 s | 210 ms | **46.24%** | 2.5 s | 13.4 |
| `b80366e8c`, profiled | 12004 | | 210 ms | **70.42%** | 6.6 s | 11.5 |
| `cbd92925e`, profiled | 12004 | about 800 s | 350 ms | 99.29% | 3.3 s | 9.5 |
| `3247eeff8` | 12011 | 33 s | 350 ms | 97.99% | 12.8 s | 10.3 |
| `cbd92925e` | 12011 | 10 s | 350 ms | 99.90% | 1.5 s | 7.7 |

**A wrong guess nearly undid it all.** Agents now draft their reports before the beat, so the bench's spread was cut to 210 ms on an estimate. But two drafts in five are overtaken by a scrape, and the burst was no smaller.
Reports came late, and the cluster collapsed twice. The spread is back at 350 ms. Those collapses showed [bug 7040](bugs/bug-7040-waiting-puts-restart-an-overload.md).

**Most of the calm loss was a scrape just before the beat.** A report of series spanned any scrape of the 15 ms before it, and so gave both results. It now states a shorter cover, as a gauge's does.
A replay of 2,000 servers went from 98.85 to 99.90% usable, with a few other changes between the two. Real inputs mostly keep clear of the beat, so they gain far less than the bench does.

### A coordinator killed in the surge

This is one run of `501ffb7f8`, with seed 12022 and `{"step":85,"for_steps":12,"fault":"kill_coordinator"}` added to the workload's faults. Its host was crowded, with 448 s of wait.
The kill settled in 1.4 s and the surge in 2.3 s. Nothing was shed after the warm-up, 99.38% of the answers were usable and 98.09% in the worst 10 s, and there was no offence. The old code was not run beside it.

### Gauges

`reference-run.py kestrel --seconds 100 --warmup 40` ran in two pairs, with no offence. It is not shown to be cheaper or dearer, and the goal of half is missed.

| | `3247eeff8` | new | central cores | bounded |
| --- | --- | --- | --- | --- |
| seed 12021, one after the other | 81 s of wait | `501ffb7f8`, 171 s of wait | 2.13, then 2.32 | 100%, then **97.6%** |
| seed 12023, side by side on 16 cores each | | `490722a4b` | 1.79 and 1.76 | 100% for both |

The 97.6% is about one beat's answers. Its record was not kept, so only the second pair suggests that the host was the cause.

## On separate machines

These machines were slower than the one above, and some lost over half of their time to other tenants. Each row is one run.

| workload | commit | machines | result |
| --- | --- | --- | --- |
| series, with a kill in the surge | `73f25b121`, the old code | 17 | 85.4% usable, and shed from before the kill. Reports trickled in, and each query was answered 2.5 times a beat. No offence. |
| the same | `8b9d4912e`, about half of the changes | 17 | About 89% usable from 40 s on, by a rough count. Three of the fleet's machines were starved, so some zones were late in most beats. It was not judged. |
| a million servers of gauges | `349495bb9` | 53 | The fleet's machines were too small, and 983,000 enrolled. With no query a coordinator's thread was 18% busy. 187 puts by hand then stalled all 16, since each searched every zone. It was not judged. |
| the same | `baa93646b` | 59 | They enrolled in 111 s. **Only 853 of 50,000 queries were admitted,** and a fifth of the last minute's answers were bounded. How many were usable was not measured. Two coordinators' machines got about a third of the time that they asked for. It was not judged. |
| 240,000 servers of gauges, with a kill | `cbd92925e` | 17 | **Only 5,933 of 20,000 queries were admitted,** and up to 1,009 of those were shed after the kill. The kill did not count as settled. No offence. |

Three starved machines of the fleet were left out of the second million.

### Over long links

This is one run of `490722a4b` on 25 machines, at an MTU of 1,500, with `--series --living --planet --sources 60000 --queries 5000 --seconds 200 --warmup 130 --seed 12206`. Its machines were mostly left their time.
It is the first such run that **passed the bench:** there was no offence, every put was acknowledged, and the fleet lagged by 0.24 s. [The last rehearsal](a-thousand-small-machines.md#the-same-rehearsal-with-puts-and-relays-mended) had other machines, another seed and two more faults.

| | needed | last rehearsal | now |
| --- | --- | --- | --- |
| usable, away from faults | 99.9% | 95.1% | **98.07%** |
| age, p50 and p99 | 1 s | 0.55, 1.31 s | 0.61, 0.98 s |
| reports | under 10% | 8.1% | 8.1% |
| settled: a killed coordinator | 4 s | 2.6 s | 2.2 s |
| the surge; a paused process of relays; a region's cut | 4 s | 14.9 s; 7.4 s; not by the end | **15.9; 6.9; 9.6 s** |
| inside the cut, its own queries usable | 99.9% | 82.1% | **82.8%** |

The one coordinator whose log was read shed nothing that we saw after the first half minute, so the slow settling is probably not overload. It was not traced, and nor were 175 answers that said `too_slow`.
Since the rehearsal did not hold, 1,000 machines were not borrowed.

## What stands in the way

- **Age.** 350 of the 507 ms are the bench's spread, which one machine needs. Sealing and sending alone take 17 µs a report there.
- **The coordinator's own thread.** No part is over a sixth of it: digests, partials, plans, the roster, the log and the look at alerts. Each meets its objects once a beat, outside the cache. Only a new layout of rounds and plans would halve it.
- **Garbage.** Evaluators make two fifths of it, as objects for each answer and group. Tallies are still made anew at each instant.
- **Relays.** Folding and filtering are still done for every subject at every beat. Sums over nested groups are not shared.
- **Gauges have only the one thread.** At 240,000 servers it took 1,270 ms of a beat with under a third of the queries, of which answers and probes were a quarter, digests a sixth, and relays' frames and heartbeats about as much.
- **The slowest coordinator sets the pace of puts** for all. At a million, queries were shed while the threads that we read were 30 to 50% busy.
- **A cold start on a crowded machine** still takes up to two minutes to admit its queries. On a quiet one they are all in before the first step, and many are then shed for 40 s or more.
