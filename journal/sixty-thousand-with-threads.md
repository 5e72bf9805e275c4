# 60,000 living servers, with threads

**On a quiet machine the cluster now carries the load, but misses its targets and has little to spare.** With [threads](threads.md), three runs were 94.0%, 98.5% and 98.9% usable, against a target of 99.9%.
`295e4b20d` was 0.1 to 1.4% usable. **On crowded hosts, three runs of slightly earlier code were only 27 to 64% usable, and two had offences.** Every run failed the bench, since its replay lagged.

All runs were on a virtual machine with 32 cores (AMD EPYC) that ran nothing else, though its host had other tenants. Each batch had a fresh machine.

    ./leeway bench --series --living --sources 60000 --queries 5000 --seconds 100 --warmup 130 --seed 8101

That puts 6,000 queries, counting the alerts on customers, and measures the 60 s from 130 s on. The surge begins at about 150 s.

## The comparison

The commits ran alternately, with `295e4b20d` first, and each pair had a new seed. Each commit ran its own bench. The later one sends a refused put again.
`b3fbd8df1` has everything since, so this does not tell what the threads gain by themselves. [The runs with shedding alone](sixty-thousand-with-shedding.md) were 23 to 72% usable, with another seed.

| | `295e4b20d` | | | `b3fbd8df1` | | |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 8101 | 8102 | 8103 | 8101 | 8102 | 8103 |
| usable, % | 0.10 | 1.35 | 0.26 | 98.47 | 94.01 | 98.92 |
| away from the surge | 0.16 | 1.68 | 0.22 | 99.40 | 98.76 | 99.54 |
| the same, of fleet-wide queries | 0.00 | 2.31 | 0.00 | 99.93 | 97.60 | 99.82 |
| the worst 10 s | 0.00 | 0.20 | 0.00 | 95.14 | 72.41 | 95.94 |
| `BitsDifference` | 0.10 | 1.59 | 0.30 | 98.86 | 94.92 | 99.18 |
| `CustomerAlert` | 0.00 | 2.29 | 0.00 | 98.97 | 95.40 | 99.47 |
| `FullFilesystems` | 0.13 | 0.43 | 0.31 | 98.39 | 94.74 | 98.96 |
| `Latency` | 0.10 | 1.58 | 0.28 | 98.56 | 94.21 | 98.94 |
| `MemoryAlert` | 0.16 | 2.46 | 0.41 | 99.77 | 97.77 | 99.82 |
| `Percentage` | 0.12 | 0.42 | 0.27 | 96.93 | 93.25 | 97.99 |
| `TopCustomers` | 0.14 | 0.51 | 0.29 | 97.68 | 87.50 | 97.99 |
| offences | 3 | 0 | 78 | 0 | 0 | 0 |
| writes never acknowledged | 0 | 8 | 0 | 0 | 0 | 0 |
| from a write to its acknowledgement, p99, s | 12.4 | 29.0 | 13.2 | 4.1 | 17.3 | 0.7 |
| age, p50, s | 0.95 | 1.81 | 1.74 | 0.80 | 0.77 | 0.77 |
| age, p99, s | 2.78 | 2.76 | 2.69 | 1.26 | 1.75 | 1.10 |
| sources send, % of streaming | 24.38 | 13.87 | 17.61 | 12.34 | 11.93 | 11.98 |
| messages | 1.99 | 6.37 | 4.74 | 1.89 | 1.78 | 1.82 |
| reports | 3.32 | 13.60 | 9.21 | 7.62 | 7.62 | 7.59 |
| coordinators' cores | 4.72 | 4.82 | 4.50 | 6.18 | 6.77 | 5.91 |
| of which collecting | 0.50 | 0.67 | 0.54 | 1.60 | 1.64 | 1.31 |
| relays' cores | 4.24 | 4.88 | 4.51 | 4.79 | 4.68 | 4.77 |
| the catalog's cores | 0.12 | 0.13 | 0.16 | 0.42 | 0.44 | 0.50 |
| central cores | 9.15 | 9.86 | 9.22 | 11.42 | 11.94 | 11.21 |
| the fleet's cores, less collecting | 7.09 | 5.62 | 5.97 | 6.00 | 5.85 | 5.89 |
| the replay's worst lag, s | 5.0 | 5.3 | 4.8 | 10.0 | 10.7 | 11.6 |
| the same, once compiled | 0.61 | 0.35 | 0.38 | 0.35 | 0.41 | 0.28 |
| processors' wait for the host, core-seconds | 59 | 3 | 2 | 5 | 10 | 56 |

The offences of `295e4b20d` were of the kind `reported`: an answer named "a stranger, or one twice". They were not traced.

This is how many of about 6,000 queries `b3fbd8df1` shed, with the headroom in brackets:

| at | 15 s | 30 s | 60 s | 90 s | 120 s | 140 s | 160 s | 170 s | 180 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8101 | 4,179 (0%) | 1,229 (50%) | 37 (0%) | 0 (47%) | 0 (40%) | 0 (32%) | 0 (18%) | 0 (0%) | 0 (32%) |
| 8102 | 4,171 (0%) | 2,390 (26%) | 191 (27%) | 0 (24%) | 0 (0%) | 0 (44%) | 732 (0%) | 20 (35%) | 0 (38%) |
| 8103 | 4,171 (0%) | 1,304 (38%) | 498 (0%) | 0 (55%) | 0 (54%) | 0 (41%) | 0 (26%) | 0 (38%) | 0 (38%) |

- **The whole load fits.** The cold start sheds two thirds of the queries, and all are back by 75 s. The surge used up the headroom in every run, and one run shed 732 queries for it.
- **What is lost seems to be mostly late, and not shed.** Of the answers that were not bounded, 9,500 to 28,500 had `expired` and 4,200 to 26,800 were `zone_silent`, against 0 to 2,400 `overloaded`. These count answers, not time.
- **It takes more cores.** The centre takes two more, since it now does the work. A quarter of the coordinators' time is collecting. Each had a heap of 3.8 GB, and took 4.3 GB of memory.
- **The replay's early lag has doubled,** to 10 to 12 s. The likeliest cause is that the coordinators' threads compete with the fleet at its first steps. That was not profiled.

## A fixed heap, on crowded hosts

[On separate machines](where-the-time-goes.md), the best run had been the one whose coordinators had `-Xms` equal to `-Xmx`, and `-XX:+AlwaysPreTouch`. These three runs were to tell whether that helps.
They had seed 7704, and came before the comparison. The first two shared a machine.

| | `a5a54b2a5` | with a fixed heap of 3.8 GB | `f29c1f2bd`, with a fixed heap of 7.6 GB |
| --- | --- | --- | --- |
| processors' wait for the host, core-seconds | 2,001 | 1,269 | 578 |
| usable, % | 33.16 | 64.33 | 26.95 |
| the worst 10 s | 8.63 | 20.82 | 0.86 |
| alerts on memory | 56.71 | 86.23 | 49.97 |
| offences | 0 | 32,820 of `reported`, 7 of `members` | 15 of `alert` |
| queries admitted by the end | 1,662 | 3,772 | 5,358 |
| writes never acknowledged | 4,477 | 2,071 | 865 |
| age, p50 and p99, s | 0.73, 1.97 | 0.85, 2.40 | 0.77, 1.77 |
| sources send, % of streaming | 11.85 | 11.95 | 12.57 |
| reports | 6.28 | 5.93 | 3.74 |
| coordinators' cores, and of those collecting | 5.87, 1.04 | 6.56, 1.65 | 5.30, 0.90 |
| central cores | 10.46 | 11.96 | 10.45 |
| the replay's worst lag, and that once compiled, s | 5.6, 5.6 | 18.3, 0.67 | 13.8, 10.4 |

The shares flatter the cluster, since a query that was never sent is owed no answer.

**They do not show that a fixed heap helps, so it was not adopted.** The hosts differed by more than the heaps could. Its code is in [a patch](patches/fixed-heap.diff).
We first took the second run's collecting to mean that its heap was too small, and then the third run to mean that it was not. Neither follows. On a quiet host 3.8 GB carries the load, and whether more would save collecting is untested.

**A starved cluster goes round in a cycle.** In all three, at most half of the queries were admitted before the first step. When shedding ended, hundreds of waiting puts were admitted within seconds.
Then tens of thousands of servers went silent, often no coordinator answered for 5 to 20 s, and most queries were shed again. That came round every 25 to 55 s. That the puts cause the stalls is a guess from their order.

**The offences were not traced, since the records were not kept.** Reading the code then found [two ways to name a server that has left](bugs/bug-3700-a-silent-zone-kept-a-server-that-had-left.md), and [ways for an alert to fire early](bugs/bug-3721-failure-that-no-row-records.md).
Some of each are still open. `b3fbd8df1` is from before those fixes, so its clean runs do not test them.
