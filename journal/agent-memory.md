# What exact arithmetic cost the fleet

## The problem

After [the agent's arithmetic became exact](exact-agent.md#what-it-costs), the bench's fleet took twice the processor time and fell behind its schedule.
Three guesses at the cause had failed, and the profile was flat.

Every figure here is rough. The machine had 32 cores and was shared with other work, at a load of 7 to 62. So we compared processor time and bytes for each agent, and not wall time.

## The cause

**The processor time went to the collector,** which a profile of Java code does not show. A process of 1,000 agents with 39 expressions each has a heap of fixed size, and each cycle marks all that is live.
More live data therefore means both longer cycles and more of them. Histograms of that heap showed what had grown.

| live, in MB | at 96d8d71b | at 4751128b | with shared labels | and one array for exact values |
| --- | --- | --- | --- | --- |
| labels and their arrays | 4 | **90** | 26 | 23, and their few arrays |
| arrays of doubles | 90 | **155** | 156 | 107 |
| all | 253 | **426** | 359 | 315 |

Half of the growth had nothing to do with intervals. The mend for clashing labels had given each selected series its own copy of the server's labels.

**The lag is that of the first scrape,** as the recorded handovers show for each step. All agents build their graphs and label their series in that one step, before the code is compiled.
It takes about 1 ms for each of the 1,500 agents that one thread feeds, in a step of 1.8 s. From the fourth step on, the lag was at most 0.13 s in the runs that we looked at.

## Options

| option | outcome |
| --- | --- |
| **chosen:** a series' labels point to its origin's array, and the hash does not depend on which array a label is in | It saved 66 MB. |
| **chosen:** `Values` keeps one array for both ends until a value is inexact, which the totals of counts never are | It saved 44 MB. |
| **chosen:** look for a clash before preparing to rename, and do not count the origin's text for each series | The first scrape fell from about 590 µs to 380. |
| **chosen:** a series that stays keeps its key, rows are rearranged without a copy, and a sample makes no object | These were not measured apart. With the rest, they halved the garbage. |
| Make readers only for the expressions that an order adds. | It made no difference that we could see, and was dropped. |
| Label each metric's series once for all selectors. | It lost by argument: it keeps a copy for each series, and needs a cache with its own limit. |
| Leave the server's labels out, as at 96d8d71b. | It lost by argument: every operator would again have to know of them. |
| Give the bench a larger heap. | It lost by argument: it would hide a cost that each real agent has too. |
| Evaluate `GaugesAtInstant` in the agent's one store. | It lost by argument: a report would wait for the lock that a scrape holds. |

## Results

A loop over 1,500 stores, with the bench's series and 16 expressions each, ran three times for each version, side by side.

| for each agent | at 96d8d71b | at 4751128b | now |
| --- | --- | --- | --- |
| the first scrape, in µs of processor time | 404 to 482 | 551 to 714 | 315 to 409 |
| a later scrape, in µs | 37 to 46 | 90 to 107 | 64 to 81 |
| its garbage, in KB | 22 | 42 to 52 | 13 to 22 |
| live, in KB | 98 | 210 | 133 |

In other runs of the loop, the first scrape at 96d8d71b took only 225 to 356 µs, so it is probably still the cheaper.

These are all the runs of `./leeway bench --series --sources 6000 --queries 2500 --seconds 80 --seed 23571`. None had an offence.

| | at 96d8d71b | at 4751128b | before the cheaper first scrape | now |
| --- | --- | --- | --- | --- |
| the fleet's cores | 1.95, 1.79, 2.20 | 2.89, 3.70 | 2.02, 1.55 | 1.63, 1.84 |
| replay lag, in seconds (the limit is 0.5) | 0.08, **1.45**, **0.71** | 0.35, **1.55** | 0.42, 0.32 | **0.74**, 0.20 |
| the machine's load at the end | 17, 62, 37 | 14, 41 | 13, 31 | 42, 47 |

The fleet's processor time is back where it was. **These runs do not show that the lag is mended,** since every version that met a load over 40 failed once. That needs a quiet machine.

## Wrong guesses

- We suspected the rebuilding of readers at each order. It takes as long at 96d8d71b.
- A profile gave 7% of the feeding thread to `StepWindow.restartTotal`. That vanished with `-XX:+DebugNonSafepoints`, without which samples are charged to the wrong method.
- We expected the collector's stalls to be in the fleet. Most were in the relays, at 96d8d71b too.

## A fault that was found

Of the fuzzer's seeds 5000 to 5499 (those from 5269 on were run before the cheaper first scrape), two fail, and they fail in the same way at 4751128b: 5269 and 5463. In each, an OTLP counter's whole first value of a million is taken for a rise.
It seems that the second request of the sender's first collection was lost or late, so that the agent took its counters to be new when it first saw them.

*That was so, and it is mended ([exact-agent](exact-agent.md#a-counter-that-the-first-collection-lacked)).*
