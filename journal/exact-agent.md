# The agent inside the argument

## The problem

[The argument](../docs/internals/soundness.md) began at the agent's result, and the agent calculated in plain doubles and guessed where its input was unclear. At 96d8d71b, on real processes:

- One read of 2^64-1 left a rate bounded at 0 for good, because a running total that large absorbs every later rise.
- A counter that was off its page for 13 s came back with a rate of 145 and then 218, where it was 100.
- Three series whose labels clashed became one, and two inputs' equal series became their max.
- An exporter that served one empty page was taken to have no metrics when it then went down.

These are three kinds of fault: rounding that is not accounted for, a guess about time, and a guess about identity.

## Arithmetic

Only the last option was built. The others lost by argument.

| option | why not |
| --- | --- |
| Keep doubles, and compensate the sums. | It mends the two listed cases, and not `(x + 1e100) - 1e100`. Nothing says when it has failed. |
| Keep doubles, and widen the result by a fixed relative error. | Cancellation has no relative bound, and counts would stop being exact. |
| Exact fractions. | Their size and time are the exporter's to choose. They suit the reference. |
| **chosen:** the coordinators' `Range`, which rounds outwards only what is inexact | History takes twice the memory, and a tie of inexact numbers is undecided. |

A filter on overlapping intervals cannot say whether its series exists. Three-valued presence in every node would be exact, and long. Making the whole expression unknown would
let one disk at exactly 90% hide the others. So there is one unknown value, which means "anything, or nothing", and spreads only to its own group.

## Windows

| option | why not |
| --- | --- |
| Rebase the running total now and then. | Every rise is lost from the wild sample until the rebase. |
| Add up all 66 rows at each scrape, as `max_over_time` did. | It is right, but costs 66 interval additions for each series. |
| Two stacks, for every function (9b5a9e6a). | A sample costs about four merges, and nothing is subtracted. It was chosen first, and [took five times the time](#what-it-costs). It still serves `max_over_time` and its kin. |
| **chosen** for `rate` and its kin: a running total of intervals, which starts again just before it would swallow a step | A sample costs two additions. Outward rounding makes it right, and starting again keeps it narrow. |

Nobody saw when a series rose while it was off the page. Leaving that rise out, as Prometheus does, or spreading it evenly, is a guess. Doubting it for a whole window would make a series
that flickers always wide. So its lower end is credited to the moment at which the gap began, and its upper end to the moment at which it ended. The rate is then exact until the window starts inside the gap.

A series that has gone is remembered for five minutes, so that it is not taken to be new.
A series that is new on a page still counts from its first sample, as in Prometheus. Doubting its whole first value would be stricter, but one old counter coming into view would then
make a fleet's sum useless for a window.

## The fuzzer

`ExactReferenceTest` is [described with the other fuzzers](../docs/internals/fuzzing.md#the-agent-against-an-exact-reference). All of its 30 histories fail at 96d8d71b, though some for differences
that are harmless, such as the last bit. On the new code it found three faults that the unit tests had not: labels were renamed in another order than Prometheus's, and
[two about OTLP](split-collections.md#wrong-guesses).

Its first version checked every reading and took 6 s for a history. A fault lasts for many samples, so it now checks one in four, and takes 0.4 to 0.7 s.

Writing the rule down also found relatives of the listed faults by reading:

- The totals that the agent keeps for StatsD, OTLP deltas and the library stopped counting after one wild amount, just as the window had. They are now exact.
- A forgotten OTLP sender took its rises out of a long window.
- StatsD dropped lines that it could not count, and two gauges with equal labels overwrote each other.
- An OTLP data point with no time was dropped, a labelled gauge set to NaN was passed over by `max`, and the line `x-1 5` was a sample of `x`.

## What it costs

`testing/tools/agent-cost.py` has 2,000 counters in 40 queries. These are one run each, side by side on a busy machine. All 40 answers were bounded in each.

| input | at 96d8d71b | two stacks |
| --- | --- | --- |
| a page | 82 MB, 0.67% of a core | 87 MB, **1.20%** |
| OTLP's JSON every 5 s | 93 MB, 0.87% | 97 MB, 0.97% |

Both stay under the aims of 100 MB and 2%, and that misled us: a daemon spends most of its time parsing. The bench has no parsing, and 6,000 agents in four processes
(`./leeway bench --series --sources 6000 --queries 2500 --seconds 80 --seed 23571`, three runs each, alternately).

| | at 96d8d71b | two stacks (9b5a9e6a) |
| --- | --- | --- |
| the fleet's cores | 1.61, 1.89, 1.80 | **9.27, 7.54, 8.70** |
| replay lag, in seconds (the limit is 0.5) | 0.45, 0.41, 0.21 | **0.65, 0.59, 0.77** |
| offences | 0 | 0 |

A loop over 3,000 stores of 200 series each, on a busy machine, then showed where the time went.

| evaluator | a scrape | garbage | a store |
| --- | --- | --- | --- |
| at 96d8d71b, in plain doubles | 11 to 18 µs | 24 bytes | 75 KB |
| two stacks, with an object for each operation | 76 µs | 42 KB | 156 KB |
| two stacks, in place | 51 µs | | |
| **chosen:** running totals, in place | 40 to 49 µs | under 1 KB | 131 to 151 KB |
| the same, rounding without a branch | 43 µs | under 1 KB | 151 KB |

With running totals (459d83fb) the fleet took 3.04, 3.04 and 3.31 cores against 1.45, 1.37 and 1.51, and two runs of three still lagged too far. A profile showed stalls of the collector, and that two fifths
of the garbage came from listing every expression's parts at every order. Removing that (1a0a6647) **did not help,** so the garbage was a wrong guess too.

| three runs each, alternately | at 96d8d71b | at 1a0a6647 |
| --- | --- | --- |
| the fleet's cores | 1.65, 1.47, 1.49 | **3.25, 4.15, 3.03** |
| replay lag, in seconds | 0.48, 0.36, 0.25 | **1.24, 0.61, 0.74** |
| relays' and coordinators' cores | 2.09, 1.82, 1.83 | **2.50, 3.38, 2.47** |
| bounded, without buckets that are too wide | 99.94, 99.95, 99.91% | 99.94, **68.72**, 99.94% |
| offences | 0 | 0 |

The second run of 1a0a6647 waited 599 s for its host's processors, and the others under a minute. **So this bench now fails its own limit on lag,** and the cause of the lag is not known.

We guessed that mispredicted branches in the rounding were the rest, and the last row shows that they are not. The profile is flat. Being right costs twice the memory and about three times the time.

*The cause was found later, and most of the cost removed ([agent-memory](agent-memory.md)).*

## A counter that the first collection lacked

Seeds 5269 and 5463 gave a narrow rate near 97,000 where the truth was about 1. An OTLP sender's first collection had lost its second request, and the next came in one piece.
So nothing showed that the sender splits, and counters that had stood at a million were taken to have started from zero.

| a counter that appears is surely new | result |
| --- | --- |
| unless the collection before was the first | Those two seeds passed, and so did 1,104 new ones. Then seed 7504 failed in the same way. |
| only if its start time says so | It lost by argument. It is the only rule that is always right, but many libraries give every series the process's start, and a first error would then never be certain. |
| **chosen:** once the sender has gone on without it for `max_silence` | This is how long the agent already waits before it believes that a known series is gone. The three seeds pass, and so did 2,400 new ones. |

A sender that loses the same series from every collection for that long still fools the agent, as [series.md](../docs/series.md) says. The first version of the rule also doubted the new buckets of
a known histogram, which an older test caught. A request that is refused as too large, or a long pause, hid counters in the same way, and now ends the trust in every stream that it may have touched.
