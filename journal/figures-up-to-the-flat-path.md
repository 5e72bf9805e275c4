# Figures up to the flat data path

This was [the page of benchmarks](../docs/benchmarks.md) at `0b04e5af`, in the words of the time. Its runs are of many commits.
[Later runs](final-figures.md) replaced them.

Traffic is in percent of streaming every change, which for 60,000 servers at five changes a second is 300,000 messages a second.

- **Sources cannot go under 10%** with a 2 s lease, since each must be heard that often. Leeway's beat makes it 11.1%. A
  longer lease lowers that floor in proportion. An install with no relays stays at that floor.
- **`coordinator_messages` ("messages") is flattered by batching.** `coordinator_reports` ("reports") adds one for every value that a
  message carries, so it is the figure that shows filtering.
- **"Off"** is [the share of time](#following-the-truth) for which a client's number is further from the truth of the moment than its bound.
- **"Withheld"** is how long the machine's processors waited for its host's, in all, over a run.

Unless a section says otherwise, a run had 60,000 sources, 5,000 queries and default settings, so [estimates](../docs/estimates.md) were on. It used real processes on a
virtual machine with 32 cores (AMD EPYC), and was judged by the project's outside referee. Without a network of regions, clocks were declared good to 0.1 ms; see
[the charts](#charts) for worse ones. In a table with targets, bold marks a miss. Each figure names its commit, and **those at `1cde513`, `1d24298` or `fa388a0` are of an earlier version**.
[The journal](earlier-figures.md) has the runs that these replaced.

    testing/tools/reference-run.py kestrel --seed 3101 --seconds 94

## The baseline

Gains in speed are counted against `527fb20b`. It and `0df8d7a5` ran `kestrel` with seed 5901 alternately, three times each. Each run was measured for 30 s after 160 s of warm-up.
None had an offence, and each was 100% bounded.

    testing/tools/reference-run.py kestrel --seed 5901 --seconds 70

| | `527fb20b` | `0df8d7a5` | target |
| --- | --- | --- | --- |
| reports | 2.01, 1.95, 2.09 | **1.85, 1.81, 1.83** | 1.7 |
| sources send | 14.53, 13.06, 14.48 | **11.54, 11.53, 11.56** | 11.4 |
| age, p50 | 0.282, 0.254, 0.265 s | 0.137, 0.139, 0.134 s | |
| age, p99 | 0.358, 0.325, 0.341 s | 0.178, **0.207**, 0.167 s | 0.2 s |
| off | 1.47, 1.37, 1.44% | 1.27, 1.24, 1.19% | no worse |
| spikes told in 250 ms | 99.6, 99.6, 100% | 100, 100, 100% | no worse |
| central cores | 3.01, 2.66, 2.91 | 1.58, 1.62, 1.63 | 0.6 of the baseline's |
| of which coordinators | 1.12, 1.03, 1.11 | 0.69, 0.71, 0.71 | |
| of which a zone of 219 servers, with each relay in its own process | 0.021, 0.021, 0.025 | 0.012, 0.011, 0.012 | 0.012 |
| peak memory of such a relay, MB | 129, 124, 130 | 170, 174, 171 | |
| allocated by coordinators, MB a second | 169, 173, 170 | 65, 62, 64 | |
| allocated by relays, MB a second | 224, 216, 220 | 96, 92, 94 | |
| withheld | 140, 44, 17 s | 9, 10, 33 s | |

The medians' cores are in the ratio 0.56, and the three pairs' 0.53, **0.61** and 0.56. The host withheld more from the baseline in the first two pairs, which may flatter the gain.

`weathered` and `planet` have not been run at either commit. The runs from [the fixes](#what-the-fixes-cost) on had 40 s of warm-up or less, which is `--warmup 40` in the commands of `reference-run.py`.

## Series on one machine

Three runs at `f0b96d67`, checked by the bench's own judge, had no offence. [The journal](flat-data-path.md#the-first-round-against-the-baseline) has the baseline's, which were overloaded.

    ./leeway bench --series --sources 12000 --queries 5000 --seconds 80 --warmup 100 --seed 22003

| bounded | reports | age, p99 | central cores |
| --- | --- | --- | --- |
| 99.91 to 99.98% | 6.65 to 7.09 | 0.47 to 0.58 s | 2.98 to 3.45 |

**With `--living` and 60,000 servers, [each run](living-series-in-real-processes.md) has overloaded the machine from its start.**

## What the fixes cost

Each cell gives the figure after the [bugs](bugs/README.md) were mended, and then at `bbc28c73`, with the same seed. `kestrel` is the median of three alternate runs of 94 s, at `60751c05`.
The others are one run each at `7430dfda`, and their runs at `bbc28c73` were made at another time, so small differences mean little. The last few fixes, up to `a7c8a84d`, came after these runs.
**No run had an offence or an unacknowledged operation.**

| workload, seed | bounded away from faults | reports | messages | sources send | age, p99 | central cores |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel`, 3101 | 100, 100 | **1.93**, **1.81** | 0.53, 0.49 | 11.61, 11.28 | **0.287**, 0.240 s | **3.05**, **2.48** |
| `storm`, 3103 | 99.99, 100 | 2.34, 2.24 | 0.62, 0.59 | 11.84, 11.47 | 0.360, 0.475 s | 3.94, 3.51 |
| `planet`, 3104 | 99.92, 99.98 | **3.51**, 3.14 | **1.02**, 0.93 | **12.23**, 11.90 | 0.651, 0.633 s | 5.46, 4.48 |
| `weathered`, 3102 | 99.99, 100 (of those with no member missing) | 2.45, 2.35 | 0.69, 0.66 | 11.64, 11.31 | 0.341, 0.301 s | 3.56, 2.65 |
| `churn`, 3105 | 100, 100 | 2.47, 2.33 | 0.65, 0.61 | 11.98, 11.56 | 0.285, 0.327 s | 3.90, 3.44 |
| `restless`, 3106 | 89.7, 88.7 (stalls included) | 2.55, 3.05 | 0.69, 0.76 | 12.12, 12.47 | 0.881, 0.589 s | 3.69, 3.14 |

- **The fixes cost 12 to 34% more processor time.** On `kestrel` it is 23%: 3.00 to 3.16 cores, against 2.41 to 2.64. Its reports and messages rose by 6 to 7%, and its sources send 3% more.
  Its age p99 was 0.26 to 0.29 s, against 0.23 to 0.32 s, which shows no difference. It was off 1.3% of the time at both commits.
- `storm` recovered from a killed coordinator in 0.9 and 0.5 s, and from every fault within 1.9 s. In the worst second of its first surge, sources sent **30.2** (target 30).
- `planet` recovered from a killed coordinator in 1.8 and 1.7 s, from the cut of a region in 1.5 s, and from its surge in 2.9 s. Its median age was **0.39 s** (target 0.35).
- `weathered` was 99.97% usable, against 100%, and every large sum met its bound.

The rest are one run each at `7820bf40`, which has every fix. None had an offence.

**A cold start** of `kestrel` (seed 3108) took **26.7 s** until every query was bounded, against **30.1 s** at `bbc28c73` and a target of 15 s. Coordinators were healthy later, after 9.7 s against 5.1,
and the fleet was enrolled sooner, after 20.3 s against 23.9. The earlier design took [under 10 s](#scale).

**`storm` with `--as-series`** (seed 3107) was not run at `bbc28c73`. **The bench failed all three runs,** since its replay fell over 0.5 s behind, so we know of no size at which it keeps up. The slowest recovery was from the restart of sources.

| sources | bounded away from faults | reports | slowest recovery | worst lag of the replay |
| --- | --- | --- | --- | --- |
| 60,000 | 99.99% | 2.10 | **3.4 s** | **6.6 s** |
| 20,000 | 100% | 1.34 | **2.6 s** | **0.9 s** |
| 10,000 | 99.99% | 1.05 | 2.3 s | **1.4 s** |

`noisy`, the hard profiles and the larger sizes were not run again. **This design has not run on 1,000 machines.**

## One pipeline

**Only this section and those above are of the present design,** in which gauges and series share [one pipeline](cells.md). The rest of the page was measured before the tag `three-pipelines`.

These are *replays* of 60,000 sources, at `f592fac2` and before cells, judged by the outside referee. Each cell gives the new figure and then the old. One run each, and none had an offence.

    ./leeway replay --workload w --record r

| workload, seed | reports | messages | bounded | off | off, a max |
| --- | --- | --- | --- | --- | --- |
| `kestrel`, 2701 | **1.85**, 1.79 | 0.52, 0.53 | 100, 100 | 1.19, 1.22 | 1.88, 2.05 |
| `kestrel`, 2702 | 1.80, 1.74 | 0.49, 0.50 | 100, 100 | 1.07, 1.09 | 1.68, 1.79 |
| `kestrel`, 2703 | **1.87**, 1.77 | 0.52, 0.51 | 100, 100 | 1.18, 1.24 | 1.80, 2.02 |
| `noisy`, 2701 | **4.73**, 4.55 | **1.18**, 1.24 | 100, 100 | **4.94**, 4.45 | **7.65**, 6.38 |
| `noisy`, 2702 | **4.78**, 4.62 | **1.18**, 1.26 | 100, 100 | **4.80**, 4.37 | **7.26**, 6.14 |
| `noisy`, 2703 | **4.78**, 4.58 | **1.17**, 1.24 | 100, 100 | **4.88**, 4.48 | **7.43**, 6.30 |
| `storm`, 2704 | 2.24, 2.21 | 0.59, 0.59 | **96.34**, 96.72 | 2.34, 2.48 | 3.57, 3.79 |
| `planet`, 2705 | 2.87, 2.89 | 0.75, 0.76 | 94.30, 94.30 | 3.39, 3.47 | 6.17, 6.36 |
| `churn`, 2706 | 2.28, 2.38 | 0.59, 0.68 | 100, 100 | 1.09, 1.14 | 1.67, 1.84 |
| `weathered`, 2707 | **2.25**, 2.04 | 0.62, 0.59 | 76.16, 76.16 | 1.21, 1.28 | 1.54, 1.72 |
| `white_noise`, 2708 | 7.53, 8.35 | 1.34, 1.43 | 100, 100 | 57.2, 58.4 | 67.4, 70.1 |
| `spikes`, 2709 | 3.54, 6.45 | 1.33, 1.89 | 100, 100 | **12.8**, 11.5 | **4.99**, 4.60 |
| `near_zero`, 2710 | 6.99, 6.85 | 1.17, 1.31 | 100, 100 | 29.1, 28.8 | **5.45**, 4.28 |
| `lockstep`, 2711 | 3.06, 8.82 | 0.97, 0.98 | 100, 100 | 43.1, 47.9 | 17.2, 27.6 |

Bold marks a miss, or a figure that is clearly worse. The targets for reports are 1.8 on `kestrel` and 4.7 on `noisy`, and for messages 1 on `noisy`.
[Moves are batched](cells.md#batches-of-moves) a little differently since. Away from faults, `storm` and `planet` were 100 and 99.95% bounded.

- On `noisy`, 99.9% of spikes were told within 250 ms, against 55 to 58%.
- In `storm`, the cut of the largest site was recovered from in **1.65 s** against 0.12, and one surge in **1.84 s** against 0.25. We have not traced why. The other recoveries were about 0.2 s faster.
- With `--as-series`, seed 2701 of `kestrel` and `noisy` was 100% bounded, with reports of 1.65 and 3.12. Series have no estimates, so they send no moves and were off 7.1 and 17.3% of the time.
  Counting digests alone, they cost 1.12 and 1.06 times what gauges do.
- A replay of `kestrel` with 240,000 sources was 100% bounded, with reports of 2.34. It has not been run as real processes.

**Labelled series** were replayed with 12,000 servers and 5,000 queries for 66 s, at `621b666e`. It is one run each, judged by the project's own judge. The first two are of a seed that we had tuned on.

| | reports | of which groups | bounded |
| --- | --- | --- | --- |
| before cells, as real processes | 10.65 | | 92% |
| cells | 8.37 | 3.81 | 99.97% |
| cells, with `--bound-scale 4` | **7.45** | 3.01 | 99.98% |
| cells, seed 2791, at `57ad167e` | 8.40 | 3.70 | 99.99% |
| target | 8.5, and a fifth less with looser bounds | | 99.5% |

**Seed 2791 had 41 offences,** of alerts that the judge says were not firing. We traced those of one group, and there the judge is at fault: once any answer has a second instant,
it counts instants between beats in every alert's window, and the value had dipped only between beats. The judge has not been mended.

A looser bound saves a fifth of the groups' reports, but not the bytes of the partials that coordinators send each other, which are most of the rest.

**Processor time is still a regression.** These are three alternate runs of each commit, of `kestrel` with seed 24051 as real processes.

| | cores of coordinators, relays and catalog | age p99 | bounded |
| --- | --- | --- | --- |
| `fa388a0`, which had no estimates | 1.71, 1.71, 1.65 | 0.205, 0.206, 0.200 s | 100, 100, 99.99% |
| `c7eda0eb` | **2.45, 2.93, 2.64** | 0.246, **0.361, 0.258 s** | 100, **98.59**, 100% |

Against the design that it replaced, there is no difference in cores, and the median age is 20 ms worse. These are three alternate runs each, of seed 24061, all 100% bounded.

| | cores | age p50 | age p99 |
| --- | --- | --- | --- |
| `three-pipelines` | 2.58, 2.50, 2.49 | 0.165 to 0.175 s | 0.297, 0.235, 0.196 s |
| `57ad167e` | 2.49, 2.43, 2.66 | **0.186 to 0.202 s** | 0.234, 0.232, 0.263 s |

With 30,000 sources on eight cores, the two designs took about the same: 1.34 to 1.42 cores against 1.19 to 1.42. There the new one failed the bench's limit on lag in three runs of four, and the old in none.

## What was missed before

None of the 19 runs at `f8072840`, `d44aaec1`, `56967210` and `08630c85` had an offence. But:

- **Leeway takes more processor time than it did:** [2.5 cores](#processor-time), against 1.7 at `fa388a0` and a target of 1.
- **[`planet`](#long-lossy-links) met every target in one run of six.** Ages and the sources' traffic have no margin, and one run took 7.9 s to recover from the cut.
- **A starved machine costs bounded answers.** [Three profiles](#data-that-no-filter-can-help) ran on one, and were 42 to 62% bounded, with reports over 10. On a quiet one they met every target.
- On `noisy`, messages are 1.23 against a target of 1, and only 68% of spikes get a notice within 250 ms.
- [Labelled series](#labelled-series) and [the largest sizes](#scale) have misses of their own.

## The reference workloads

One run each at `d44aaec1`, of 94 s, of which 40 s are warm-up. No notice of a spike was false.

| | `kestrel`, seed 621 | target | `noisy`, seed 622 | target |
| --- | --- | --- | --- | --- |
| bounded | 100% | 99.9% | 100% | 99.9% |
| reports | 1.67 | 1.8 | 4.54 | 4.7 |
| messages | 0.49 | 0.75 | **1.23** | 1 |
| sources | 11.25 | 11.8 | 12.23 | 12.5 |
| off, all queries | 1.26% | 1.5% | 5.0% | 6% |
| off, a max | 2.1% | 3% | 6.9% | 8% |
| age, p50 | 0.17 s | | 0.17 s | |
| age, p99 | 0.247 s | 0.25 s | 0.20 s | 0.25 s |
| spikes told in 250 ms | 100% | 99% | 68% | |
| cores of coordinators, relays and catalog | **2.47** | 1 | 3.19 | |
| withheld | 2 s | | 3 s | |

A later run of `kestrel` (`08630c85`, seed 646, on another machine of 32 cores) was 100% bounded, with reports 1.71, messages 0.50 and sources 11.27.
It was off 1.34% of the time, and 2.2% for a max. Its age p99 was 0.20 s, and it took **3.44** cores.

### Processor time

**This is a regression.** On the same kind of machine, three runs of `kestrel` at `fa388a0` took 1.62 to 1.70 cores for coordinators and relays, and the catalog takes about 0.07.
So the present version takes about 40% more. On a busy machine it took about twice as much. The cost came with group reports and estimates.
[The journal](processor-time.md) has the profile, and two attempts that each won back about a tenth at most.

## Long, lossy links

`planet` has eight regions up to 340 ms apart, with up to 1% loss. Two coordinators are killed, and a region is cut off for 20 s. The central processes took 4.9 to 6.4 cores.

    testing/tools/reference-run.py planet --seed 624        # or with --worst-loss 3, or --cut-leader

| commit | seed | bounded when calm | age p50, p99 | kills: recovered | cut: flagged, recovered | cut: others bounded | reports | messages | sources | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `08630c85` | 645 | 99.93% | **0.360**, 0.69 s | 1.7, 1.3 s | 2.0, 3.0 s | 99.96% | 3.00 | 0.91 | 11.91 | 3 s |
| `d44aaec1` | 624 | 99.98% | 0.342, 0.64 s | 0.9, 1.0 s | 1.2, 2.3 s | 99.5% | 2.87 | 0.87 | 11.96 | 31 s |
| `d44aaec1` | 625 | 99.97% | **0.356, 1.11 s** | 1.7, 1.3 s | 1.8, 2.8 s | 99.97% | 3.25 | 0.97 | **12.07** | 21 s |
| `56967210` | 626 | **97.29%** | **0.383**, 0.73 s | 1.2, 1.0 s | 1.6, **7.9 s** | **93.9%** | 3.00 | 0.91 | **12.02** | 338 s |
| `56967210`, 3% loss | 627 | 99.63% | **0.354, 0.94 s** | 2.1, 2.0 s | 2.4, 3.4 s | 99.99% | 3.12 | 0.96 | 11.98 | 177 s |
| `f8072840`, the catalog's leader cut off | 612 | 99.95% | **0.363, 1.02 s** | 2.1, 2.3 s | 2.5, 2.3 s | 97.2% | 3.04 | 0.89 | **12.11** | 279 s |
| target | | 99.7% (98% at 3% loss) | 0.35, 0.8 s | 4 s | 2.9, 4 s | 96% (89% with the leader) | 3.5 | 1 | 12 | |

Seeds 625 and 645 missed on quiet hosts. Seed 626 had a crowded one, which is the likely cause of its other misses, but we have not traced them.
At `fa388a0`, on a busy machine, 75.5% was bounded when calm, and the kills took 11 and 24.5 s. [The journal](planet-traffic.md) says where the traffic goes.

## An ordinary day

In `weathered`, about 30 servers are missing at any time. An answer is *in bound* if its whole interval meets the bound, and *usable* if that or its
interval over the servers that reported does. Only 76% of answers were `bounded`, since one missing member makes an answer `widened`.

    testing/tools/reference-run.py weathered --seed 628     # --far adds planet's network

| commit | seed | large sums in bound | in bound | usable | unaffected bounded | missing without cause | reports | sources | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `56967210` | 628 | 100% | 92.8% | 100% | 100% | 0 | 2.07 | 11.17 | 38 s |
| `4190ead5`, without estimates | 316 | 100% | 92.4% | 100% | 100% | 0 | 2.10 | 11.28 | 29 s |
| the same | 317 | 99.96% | 91.8% | 100% | 100% | 0 | 2.02 | 11.28 | 2 s |
| the same | 318 | 100% | 92.4% | 100% | 100% | 0 | 2.03 | 11.03 | 7 s |
| the same, `--far` | 319 | 100% | 92.9% | 99.89% | 99.96% | 0 | 2.66 | 11.33 | 12 s |
| target | | 99.5% | 90% | 99.9% (99.5% far) | 99.9% | 2% | 2.5 (not far) | 12 | |

At `fa388a0` the first two were 54.5% and 79.8%. [Three earlier runs](earlier-figures.md#an-ordinary-day) on starved or shared machines **missed**, and the worst was 37% usable.

## Against the rivals

| | sources send: `kestrel` | `noisy` | coordinator_reports: `kestrel` | `noisy` | how it was run |
| --- | --- | --- | --- | --- | --- |
| streaming | 100 | 100 | 100 | 100 | by definition |
| classic filters (Olston, Jiang, Widom), tuned | 30.1 | 63.7 | 30.1 | 63.7 | `leeway rivals` |
| sampling once a beat | 11.1 | 11.1 | 11.1 | 11.1 | `leeway rivals` |
| Prometheus, 2 s scrape | 10.0 | | 10.0 | | real, one run |
| Leeway, `--allocator uniform` | 11.4 | 11.5 | 7.11 | 11.00 | `leeway replay` |
| Leeway, `--allocator priced` | 11.4 | 11.5 | 7.10 | 11.11 | `leeway replay` |
| Leeway, `--allocator olston` | 11.4 | 11.5 | 7.03 | 10.90 | `leeway replay` |
| the best fixed widths, with hindsight | 11.1 | 11.1 | 4.2 to 4.4 | 7.6 to 7.7 | `leeway rivals` |
| **Leeway** (`pooled`, the default) | 11.4 | 11.5 | **1.82** | **4.74** | `leeway replay` |

All but Prometheus had the same 70 s of seed 101, at `1cde513`, given with `--workload`. That version's allocators filtered each source, and the tag `three-pipelines` still has them.

Among filters kept for each source the allocator hardly matters, and prices are no better than equal shares. The gain is
from pooling, which is also why Leeway beats the hindsight bound on such filters.

### Prometheus, by both yardsticks

An answer can be compared with the truth **at its own timestamp**, which is what Leeway promises. Or the number that a client
holds can be compared with the truth **of the moment**, which is what a dashboard's reader sees. This is one run each of `kestrel`: Leeway's [above](#the-reference-workloads), and
Prometheus's with seed 131, on a 32-core machine that was lightly loaded by other work. Neither system's cores include what runs on the servers.

| | Leeway, `d44aaec1` | Prometheus at 2 s |
| --- | --- | --- |
| outside the bound at its own timestamp | none | 8.0% |
| outside the bound by the truth of the moment | 1.3% | 11.7% |
| the same, for sum; avg; min; max | 1.1; 0.02; 0.3; 2.1% | 2.3; 2.0; 0.4; 31.3% |
| cores of all central processes | 2.5 | 13.1 |

In an earlier, longer run Prometheus took 18 cores, 20 GB and 5.2 MB a second. 8.9% of its results were outside the
query's bound at their own timestamps, 15% of spikes were in no scrape, and a site that was cut off made a region's sum read 8% low with no
warning. It also keeps history, which Leeway does not. [../journal/rivals.md](rivals.md) has the details and
how each rival was tuned.

## Following the truth

Every 0.37 s, `../shared/referee/tracking.py` compares the number in front of a client with the truth of the moment. That number is the latest [estimate](../docs/estimates.md),
or the middle of the latest bounded answer. It was off [1.3% of the time on `kestrel`, and 5.0% on `noisy`](#the-reference-workloads). At `fa388a0`, which had no estimates, it was 7.1 and 18.3%.
On `planet` it was 3.9 to 4.3%, faults included. Estimates cannot follow [data that is all noise](#data-that-no-filter-can-help).

The charts are *replays* of 9,600 sources with budgets of 0, 0.5, 1, 2, 3.3 (the default) and 8, drawn by `testing/tools/tracking_charts.py` at `2afaadf6`.
`kestrel` needs no more than 0.5, so five of its points coincide. A replay's answers are 50 ms old and real ones 170 ms, and the real runs, at full size, were off more and sent more reports.
Sampling and classic filters are models with no delay, which favours them. Prometheus, on `kestrel` only, is the real run above.

![Off against source messages, on kestrel](../docs/plots/tracking-kestrel-source_messages.svg)
![Off against coordinator reports, on kestrel](../docs/plots/tracking-kestrel-coordinator_reports.svg)
![Off against source messages, on noisy](../docs/plots/tracking-noisy-source_messages.svg)
![Off against coordinator reports, on noisy](../docs/plots/tracking-noisy-coordinator_reports.svg)

## Faults

One run of `storm`, with seed 623, at `d44aaec1`, and 6 s withheld. Away from faults it was 100% bounded (target 99.5%). Over the whole run the age p99 was 0.30 s,
reports were 2.18 and sources 11.46. Queries with no affected member were at least 99.97% bounded through each fault.

| fault | flagged (2.6 s) | recovered (2.5 s; 3 s for a coordinator) | dependent queries bounded |
| --- | --- | --- | --- |
| surge of 20,000 | | 1.74 s | 100% |
| coordinator killed | | 1.52 s | 100% |
| 12 sources cut | 1.66 s | 0.79 s | |
| largest site cut | 0.93 s | 0.15 s | |
| 1% loss | | 1.20 s | 100% |
| 3,000 clocks 700 ms out | | 1.34 s | 100% |
| 600 sources restarted | 1.81 s | 1.14 s | |
| coordinator paused | | 1.95 s | 99.97% |
| coordinator killed during a surge | | 1.17 s | 100% |

These times depend on where in the beat a fault falls, so another run can be up to a beat better or worse.

All 1,981 sums that the first surge moved by twice their bound showed it within 400 ms (target 90%). Its worst second was 23.5 from sources (30) and 1.6 in messages (3).

## Data that no filter can help

A relay may [report a group as one value](group-reports.md), so that noise need not cost a report for each source. One run each, of 67 or 70 s.

    testing/tools/reference-run.py spikes --seed 641 --seconds 67

| profile | commit | seed | bounded | reports | messages | sources | off | age p50, p99 | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `white_noise` | `08630c85` | 644 | 100% | 7.91 | 1.42 | 12.35 | 59% | 0.20, 0.28 s | 1 s |
| `spikes` | `08630c85` | 641 | 100% | 5.81 | 1.83 | 12.28 | 14% | 0.20, 0.25 s | 1 s |
| `near_zero` | `08630c85` | 642 | 100% | 6.64 | 1.24 | 11.93 | 30% | 0.19, 0.24 s | 1 s |
| `lockstep` | `08630c85` | 643 | 100% | 7.06 | 1.13 | 12.41 | 50% | 0.18, 0.26 s | 0 s |
| `white_noise` | `f8072840` | 613 | 100% | 8.11 | 1.34 | 12.18 | 61% | 0.21, 0.29 s | 39 s |
| `spikes` | `56967210` | 629 | **41.9%** | **10.76** | **2.28** | 12.88 | 19% | 0.63, 1.29 s | 829 s |
| `near_zero` | `56967210` | 630 | **57.5%** | **12.15** | 1.91 | 12.63 | 30% | 0.52, 0.96 s | 955 s |
| `lockstep` | `56967210` | 631 | **62.3%** | **10.58** | 1.73 | **13.40** | 55% | 0.49, 0.85 s | 852 s |
| target | | | 99.5% | 10 | 2 | 13 | | | |

The first four had a quiet host, and met every target. **The last three missed badly.** Their host withheld over half as much processor time as they got.
A server whose report is 200 ms late has lost its lease, and here all 60,000 share the machine. That is the likely cause: the two commits differ by nothing that a beat uses.
In [earlier *replays*](earlier-figures.md#data-that-no-filter-can-help) their reports were 5.2 to 8.5.

## Scale

    ./leeway bench --sources 60000 --queries 5000 --metrics 3 --coordinators 4 --seconds 70 --seed 21

That is the first row; each other changes one option. One run each at `1d24298`; 90 s for the two marked ones, whose
targets are 99.5% bounded and an age p99 of 0.6 s. The bench chose a [spread](spread.md) of 330 ms for 240,000 sources and 285 ms for 30
metrics, since the whole fleet shares 32 cores, and their ages include it.

| | bounded | age p99 | messages | reports | coordinators' cores | relays' cores | memory of one coordinator |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as above | 100% | 0.16 s | 0.55 | 2.84 | 0.66 | 0.84 | 0.6 GB |
| 15,000 sources | 100% | 0.11 s | 1.05 | 3.79 | 0.46 | 0.25 | 0.5 GB |
| 240,000 sources (target) | 100% | 0.43 s | 0.30 | 2.06 | 1.29 | 2.36 | 1.5 GB |
| 50,000 queries (target) | 99.87% | 0.36 s | 1.58 | 6.63 | 2.31 | 0.96 | 1.2 GB |
| 30 metrics | 100% | 0.44 s | 2.29 | 5.93 | 2.29 | 2.12 | 1.9 GB |
| 1 coordinator | 99.99% | 0.27 s | 0.31 | 2.60 | 0.49 | 0.77 | 1.1 GB |
| 2 coordinators | 100% | 0.17 s | 0.37 | 2.65 | 0.48 | 0.84 | 0.8 GB |
| 8 coordinators | 100% | 0.13 s | 1.11 | 3.40 | 1.15 | 0.83 | 0.6 GB |
| 16 coordinators | 100% | 0.15 s | **2.95** | 5.25 | **2.39** | 0.79 | 0.6 GB |

Cost grows more slowly than sources, queries or metrics. **It does grow with coordinators, for the same work**: each beyond the fourth adds about 0.14 cores,
since each has every answer, and messages between them grow nearly as the square ([why](cost-of-a-beat.md#what-grows-with-the-coordinators)). So use no more than the
fleet needs. More than five now [share the queries](sharing-the-queries.md): at `8b2b4d5c`, `kestrel` with 16 took 2.83 cores and **1.27** in messages
(target 1), against 3.43 and 2.19 without sharing. **240,000 sources with 50,000 queries did not run** on one machine of 32 cores,
and [saturate 16 coordinators](many-queries.md) on machines of their own.

An earlier version's run with 50,000 queries had looked better, so we ran the two in turn, twice each. `03be191` gave 100 and 99.98%, 0.29 and 0.33 s,
and 1.86 and 2.04 cores. `1d24298` gave 100 and 100%, 0.30 and 0.33 s, and 2.05 and 1.97 cores. They show no difference.

**A cold start** (`--cold-start`, the first 28 s of `kestrel` with seeds 81 to 83, `1d24298`) took 8.6, 9.9 and 8.1 s from launching the cluster to 5,000 bounded
queries, against 15 s. The agents are already running then; starting their processes takes 6 s more here. On a busy machine an earlier
version took [14 to 18 s](cold-start.md).

**A soak** of 30 minutes and 125 faults, at `1cde513` on 6 cores, was 99.99% bounded away from the faults.

    ./leeway bench --sources 6000 --queries 2000 --seconds 1800 --faults --churn --seed 9

| live heap in MB, by `jcmd PID GC.class_histogram` | 2 min | 8 min | 14 min | 20 min | 28 min |
| --- | --- | --- | --- | --- | --- |
| a process of relays | 33 | 33 | 32 | 33 | 33 |
| a catalog member | 22 | 23 | 18 | 19 | 19 |
| 6,000 agents | 76 | 76 | 76 | 77 | 78 |
| 400 clients | 51 | 52 | 53 | 53 | 54 |

Every coordinator was killed at some time. The three that then lived longest grew from 33 MB to 71 or 72 MB in 14 to 16 minutes, as their history filled, and were flat for
the 3 to 6 minutes that remained. The 2 MB of the agents and the clients are [mostly the bench's own record](client-memory.md). Open files did not grow.

## On separate machines

[The journal](separate-machines.md) has every run, with CPU and memory, and [bench.md](../docs/internals/bench.md#on-several-machines) the commands. One run each, none with an offence.
Targets: 99% bounded away from faults, messages under 2, and reports under 10.

| machines | sources | commit | bounded away from faults | messages | reports |
| --- | --- | --- | --- | --- | --- |
| 160 | 60,000, with the three failures | `1d24298` | 99.98% | 0.37 | 2.20 |
| 68, with relays beside their servers | 1,000,000 in 4,252 zones | `1cde513` | 99.10% | 0.47 | 2.10 |
| 1,000 | 60,000; 500,000; 1,000,000 | `b84da8d`, much older | **90.0%; 98.8%; 72.2%** | 0.36 to 0.67 | 2.0 to 2.2 |

A million has no margin, and took 30 s to settle. What limits it is each coordinator's one thread. **The run on 1,000 machines has not been repeated.**

On 36 machines in two regions 80 ms apart, through 24 faults, `1d24298` was 100.00% bounded away from them. A coordinator's failure was recovered from in at most 2.3 s
(limit 4 s), and a cut was flagged in 2.0 s (3.6) and recovered from in 2.0 s (3.5). The slowest recovery was from a paused machine of relays, in 3.4 s.
Two shares **missed** what we ask of one machine: 95% for servers whose clocks were stepped just before a beat (99), and 98.5% for
other queries while a coordinator was deaf to its peers (99.5).

### Over long links

12,000 sources on 21 or 23 machines, at an MTU of 1,500, with no clock error declared by relays or agents. Sites are 20, 90, 180 and 300 ms from
every coordinator; in the last row, three regions are 80, 150 and 220 ms apart. These are the latest runs, and none had an offence.
[The journal](far-machines.md) has every run, including an earlier one that did.

| | target | `fa388a0` | now | commit |
| --- | --- | --- | --- | --- |
| no loss: bounded, and fleet-wide queries | 99.5%, 99% | 98.9%, 99.2% | 99.78%, 100% | `6fa27c35` |
| 0.1% loss on the two far links | the same | 95.5%, 88.5% | 99.75%, 100% | `6fa27c35` |
| 1% loss on them | the same | 66.3%, 16.6% | 99.76%, 99.3% | `aed561dd` |
| a coordinator loses power: recovered | 4 s | 28.6, 30 s | 1.5, 2.4 s | `aed561dd` |
| each region cut off in turn: recovered | 4 s | not in 47 s | 2.3, 2.2, 2.3 s | `aed561dd` |

The first two rows have only sums as fleet-wide queries, and the third has every shape. Taken alone, a fleet-wide `max` of a metric with spikes **misses**, at 94 to 98%.

## Labelled series

60,000 servers of about 200 series each and 5,000 [queries of series](../docs/internals/bench.md#labelled-series), for 100 s with no faults, at `eb091a15`. There were 33 virtual machines,
whose processors may differ by a factor of two: 20 of 8 cores for agents and relays, and 4 cores for each coordinator. The spread was 200 ms. One run each. Bold marks a miss.
These runs are older than the agent's interval arithmetic, whose [cost](agent-memory.md#results) was measured only at a tenth of this size.

| | target | 8 coordinators, seed 618 | 4 coordinators, seed 619 |
| --- | --- | --- | --- |
| offences, with every answer checked | 0 | 0 | 0 |
| bounded, without the queries whose buckets are too wide | 99.5% | **99.43%** | **96.00%** |
| bounded, with them (415 and 385 of 5,100 queries) | | 91.69% | 89.02% |
| `source_messages` | at most 13 | 11.13 | 11.16 |
| `coordinator_messages` | | 3.08 | 2.94 |
| `coordinator_reports` | under 10 | **10.01** | 9.45 |
| a new query is bounded, once its window allows: median, longest | 5 s | 0.94, **5.06 s** | 2.02, **6.01 s** |
| age of answers, p50 and p99 | | 0.63, 0.90 s | 0.89, 1.42 s |
| cores of the busiest coordinator | | 0.58 | 1.00 |
| worst lag of the replay | 0.5 s | **0.503 s** | **0.521 s** |

**Neither run meets all the targets, and the bench failed both for their lag.** With eight coordinators most of the loss was one beat, at which three zones were late.
With four, answers often came just after the last had expired. Reports depend mostly on how many distinct groups the queries have, and so on the seed.

With 64 cores for agents and relays in place of 160, only 25% was bounded, and one machine of 32 cores cannot carry this workload.
[The journal](series-through-the-cluster.md#at-full-size) has every run.

## Charts

Replays of a built-in fleet of 12,000 sources, drawn by `testing/tools/sweep.py` at `1cde513`. The points are beside each chart as CSV.

![Cost against noise](../docs/plots/noise.svg)
![Cost against the bound](../docs/plots/bound.svg)
![Cost against clock error](../docs/plots/clock.svg)
![Bounded share against clock error](../docs/plots/clock-bounded.svg)

Clock error costs few reports, but it costs bounded answers: a value that jumps while the clock is in doubt is known only
to be one or the other. At 10 ms 99.8% are bounded, and at 50 ms 98.3%.
