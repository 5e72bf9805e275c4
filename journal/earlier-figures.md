# Earlier figures

[The benchmarks](../docs/benchmarks.md) have the present figures. These are older than [the ones that they replaced](figures-up-to-the-flat-path.md), and have the words of the time.

## Part of the way through the fixes

These are real processes, on the same workloads at `bbc28c73` and after most of the [bugs](README.md#bugs) were mended. Each cell gives the figure after, and then before.
`kestrel` is the median of three runs at `637e256a`, and the others are one run each at `45bdf887`. No run had an offence or an unacknowledged operation.

| workload, seed | bounded away from faults | reports | messages | sources send | age, p99 | central cores |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel`, 3101 | 100, 100 | **1.81**, **1.84** | 0.49, 0.50 | 11.31, 11.28 | **0.267**, **0.277** s | 2.62, 2.57 |
| `weathered`, 3102 | 100, 100 (of those with no member missing) | 2.40, 2.35 | 0.66, 0.66 | 11.35, 11.31 | 0.300, 0.301 s | 2.90, 2.65 |
| `storm`, 3103 | **98.76**, 100 | 2.28, 2.24 | 0.60, 0.59 | 11.59, 11.47 | 0.438, 0.475 s | 3.90, 3.51 |
| `planet`, 3104 | 99.96, 99.98 | 3.31, 3.14 | 0.98, 0.93 | **12.23**, 11.90 | 0.636, 0.633 s | 4.80, 4.48 |

`weathered` was 100% usable both times. In `storm`, about 2,300 answers were not bounded at each of two beats around the first surge, and recovery from a cut took 3.6 s where it had taken 1.5.
The host withheld 151 s of processor time from that run, and 137 s from the earlier one. A busy relay [gave up on reports while it checked their time](bugs/bug-930-dating-outlasts-the-wait.md), which is the likely cause. That is mended, as the next table shows.

These are one run each at `3b554832`, and then at `289226e4`. Between them came the cover of small lags ([210](bugs/bug-210-slewed-and-paused-clocks.md)) and the fixes of most bugs from 1000 on.
No run had an offence or an unacknowledged operation. The host withheld more processor time from the earlier commit's runs, so the ages cannot be compared.

| workload, seed | bounded away from faults | reports | messages | sources send | age, p99 | central cores |
| --- | --- | --- | --- | --- | --- | --- |
| `kestrel`, 3301 | 100, 100 | **1.87**, 1.79 | 0.53, 0.51 | 11.59, 11.25 | 0.241, **0.360** s | 2.79, 2.78 |
| `weathered`, 3303 | 99.99, 100 (of those with no member missing) | 2.52, 2.45 | 0.73, 0.72 | 11.67, 11.21 | 0.287, 0.301 s | 3.09, 3.16 |
| `storm`, 3302 | 100, 100 | 2.38, 2.35 | 0.64, 0.61 | 11.82, 11.55 | 0.345, 0.368 s | 3.74, 3.69 |

`weathered` was 99.96% usable, against 100%.

## Before estimates were on by default

Here "now" and "the present version" mean the commit that is named beside them. Estimates were off unless a run says otherwise.

### The reference workload

`fa388a0` against `77eb0343`, alternately, on a virtual machine with 32 cores (AMD EPYC) that ran nothing else. Each run is 80 s of `kestrel`,
of which 40 s are warm-up. All were 100% bounded, and told at least 99.6% of spikes within 250 ms. Bold marks a miss.

| | seed | reports | messages | sources | off | off, max | age p50 | age p99 | cores: coordinators, relays |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 210 | 1.70 | 0.32 | 11.02 | 7.8% | 20.8% | 0.17 s | 0.25 s | 0.72, 0.98 |
| before | 211 | 1.77 | 0.32 | 11.02 | 7.5% | 19.8% | 0.16 s | 0.19 s | 0.69, 0.93 |
| before | 212 | 1.71 | 0.32 | 11.02 | 7.1% | 19.2% | 0.16 s | 0.19 s | 0.69, 1.00 |
| now | 210 | 1.65 | 0.35 | 11.02 | **7.8%** | **20.7%** | 0.20 s | **0.27 s** | 1.06, 1.39 |
| now | 211 | 1.79 | 0.36 | 11.52 | **7.6%** | **19.8%** | 0.20 s | **0.26 s** | 1.04, 1.38 |
| now, `--estimate-budget 4` | 212 | **1.99** | 0.52 | 11.71 | 1.3% | 1.8% | 0.21 s | **0.252 s** | 1.37, 1.65 |
| target | | 1.8 | | 11.8 | 1.5% | 3% | | 0.25 s | |

"Off" is [the share of time](#following-the-truth) for which a client's number is further from the truth of the moment than its bound.
So short a window holds a whole number of beats, which moves "sources" by up to 0.5.

**The present version costs more.** It takes about 45% more processor time, and its answers are 35 ms older.
[A profile](cost-of-a-beat.md) showed no single cause, and about a tenth has been won back since. [A later one](processor-time.md) has runs with a starved process.

### Long, lossy links

`planet` has eight regions up to 340 ms apart, with up to 1% loss. Two coordinators are killed, and a region is cut off for 20 s.

    testing/tools/reference-run.py planet --seed 201        # or --worst-loss 3

"Withheld" is how long the machine's 32 processors waited for its host's, over a run. Every run is listed, and none had an offence.
In the runs of the new version, the catalog's leader was never in the region that was cut: [the journal](far-catalog.md#the-leaders-region-cut-off-on-planet) has that case.

| commit | seed | bounded when calm | age p50, p99 | kills: recovered | cut: flagged, recovered | cut: others bounded | reports | messages | sources | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before, on a busy machine | 1 | 75.5% | 0.49, 1.14 s | 11.0, 24.5 s | 1.3, 8.1 s | 92.2% | 3.09 | 0.59 | 11.27 | |
| `885f95ae` | 201 | 99.99% | **0.36**, 0.74 s | 1.9, 2.0 s | 2.1, 2.3 s | 99.99% | **3.94** | **1.07** | 11.68 | 177 s |
| `8582d001`, with estimates | 301 | **99.64%** | **0.41**, 0.68 s | 1.1, 1.0 s | 1.3, 2.4 s | 99.1% | **3.70** | **1.15** | **12.49** | 50 s |
| the same, starved by its host | 302 | **86.0%** | **0.49, 2.36 s** | **29.1**, 1.0 s | 1.3, **6.0 s** | **94.5%** | **5.64** | **1.30** | **12.74** | 1,143 s |
| `c1457ee8`, with estimates | 303 | 100% | **0.36**, 0.76 s | 0.9, 2.2 s | 2.6, 2.7 s | 99.99% | 3.25 | **1.01** | **12.36** | 21 s |
| the same, 3% loss (98% calm) | 307 | 100% | 0.34, 0.76 s | 1.4, 2.7 s | 1.4, 2.3 s | 99.8% | 3.33 | 0.995 | **12.09** | 9 s |
| `4190ead5`, the present version | 312 | 99.99% | 0.34, 0.61 s | 1.7, 1.5 s | 2.0, 3.0 s | 99.98% | 2.76 | 0.71 | 11.82 | 25 s |
| target | | 99.7% | 0.35, 0.8 s | 4 s | 2.9, 4 s | 96% | 3.5 | 1 | 12 | |

[The journal](planet-traffic.md) says where the traffic goes, and has the runs made during development. Estimates are off by default
because of these runs. The build for seeds 301, 302 and 304 lacked one change of `8582d001`, to the console's filter chart.

### An ordinary day

In `weathered`, about 30 servers are missing at any time. An answer is *in bound* if its whole interval meets the bound, and *usable* if that or its
interval over the servers that reported does. None of these runs had an offence.

    testing/tools/reference-run.py weathered --seed 202     # --far adds planet's network

| commit | seed | large sums in bound | in bound | usable | unaffected bounded | missing without cause | reports | sources | machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `fa388a0` | | 54.5% | 79.8% | | 100% | | | | |
| `885f95ae` | 202 | 100% | 92.3% | 100% | 100% | 0 | 2.06 | 11.29 | 31 s withheld |
| the same, `--far` | 203 | 100% | 92.4% | 99.91% | 99.98% | 0 | 3.30 | 11.68 | 28 s withheld |
| `8582d001`, with estimates | 304 | **20.3%** | **28.8%** | **36.7%** | **30.2%** | **99.6%** | **4.11** | **12.54** | 1,597 s withheld |
| `444e3ba3` | 305 | **98.9%** | 92.1% | **98.9%** | **98.7%** | **94.7%** | 2.06 | 11.40 | shared; the fleet stalled for 1.3 s |
| `444e3ba3` | 306 | **92.9%** | **88.6%** | **98.5%** | **95.1%** | **83.6%** | 2.20 | 11.17 | shared with a build and its tests |
| `444e3ba3` | 315 | 100% | 92.8% | 100% | 100% | 0 | 2.18 | 11.28 | the same |
| `4190ead5`, the present version | 316 | 100% | 92.4% | 100% | 100% | 0 | 2.10 | 11.28 | 29 s withheld |
| the same | 317 | 99.96% | 91.8% | 100% | 100% | 0 | 2.02 | 11.28 | 2 s withheld |
| the same | 318 | 100% | 92.4% | 100% | 100% | 0 | 2.03 | 11.03 | 7 s withheld |
| the same, `--far` | 319 | 100% | 92.9% | 99.89% | 99.96% | 0 | 2.66 | 11.33 | 12 s withheld |
| target | | 99.5% | 90% | 99.9% (99.5% far) | 99.9% | 2% | 2.5 | 12 | |

**A starved machine costs bounded answers**, though never right ones. A server whose report is 200 ms late has lost its lease, and here all 60,000 share the machine.

### Following the truth

How often the number in front of a client is further from the truth of the moment than its bound ("off"), without and with
[estimates](../docs/estimates.md). These are *replays* of 60,000 sources for 90 s, with seed 176, one each, made a few commits before `e85cb374`. All were
100% bounded, with no offence. A replay's answers are 50 ms old and real ones about 160 ms, so a real run is off somewhat more. Bold marks a miss.

    ./leeway replay --workload w --record r --estimate-budget 4
    python3 ../shared/referee/tracking.py w r

| | budget | off, all | off, max | off, sum | sources | reports | spikes told in 250 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kestrel` | 0 | 6.79 | 18.5 | 1.28 | 11.13 | 1.77 | 99.4% |
| `kestrel` | 4 | 1.17 | 1.81 | 1.05 | 11.31 | **2.05** | 99.4% |
| target | | 1.5 | 3 | | 11.8 | 1.8 | |
| `noisy` | 0 | 17.3 | 43.7 | 5.13 | 11.25 | 3.55 | 57% |
| `noisy` | 4 | 4.73 | 7.10 | 4.24 | 12.35 | **4.97** | 57% |
| target | | 6 | 8 | | 12.5 | 4.7 | |

Traffic is over a whole number of beats. `kestrel` uses under a fifth of that budget, and `noisy` all of it. In `storm`'s first surge,
99.9% of the sums that moved by twice their bound showed it within 400 ms (target 90), and the worst second was 23.3 from sources and 2.0 into coordinators.

With a budget of 4, on the built-in profiles at 60,000 sources for 65 s:

| profile | off, all | sources (13) | reports (10) |
| --- | --- | --- | --- |
| `spikes` | 9.2 | 12.1 | 6.0 |
| `near_zero` | 32 | 11.8 | 8.2 |
| `lockstep` | 43 | 12.6 | 8.0 |
| `white_noise` | 59 | **13.05** | **13.6**, of which estimates are 1.8 |

White noise has since come down to [8.5](#data-that-no-filter-can-help). Estimates cannot follow it, and there they were still a third over their budget after 40 s. Leave them off on such data.

The charts are replays of 9,600 sources with budgets from 0 to 8, drawn by `testing/tools/tracking_charts.py`. Sampling and classic
filters are models with no delay, which favours them. Prometheus is the real run above.

### Faults

`storm` with seed 308, at `c1457ee8` with estimates on, one run. It had no offence, and away from faults it was 100% bounded (target 99.5%).
Over the whole run the age p99 was 0.34 s; at `1d24298`, on another machine, it was 0.17 s. Queries with no affected member were 100% bounded throughout.

| fault | flagged (2.6 s) | recovered (2.5 s; 3 s for a coordinator) | dependent queries bounded |
| --- | --- | --- | --- |
| surge of 20,000 | | | 100% |
| coordinator killed | | 0.43 s | 100% |
| 12 sources cut | 2.14 s | 1.48 s | |
| largest site cut | 1.55 s | 0.79 s | |
| 1% loss | | | 100% |
| 3,000 clocks 700 ms out | | | 100% |
| 600 sources restarted | 0.59 s | 1.78 s | |
| coordinator paused | | 0.86 s | 100% |
| coordinator killed during a surge | | 1.74 s | 100% |

These times depend on where in the beat a fault falls, so another run can be up to a beat better or worse.

### Data that no filter can help

A relay may [report a group as one value](group-reports.md), so noise no longer costs a report for each source. These are *replays* of 60,000 sources
at `72f86e23`, one each, and all were at least 99.99% bounded. The earlier figures are real runs of 15,000 sources at `1d24298`.

| profile | reports before | reports now (10) | with `--estimate-budget 4` |
| --- | --- | --- | --- |
| `white_noise` | 11.44 | 7.38 | 8.51 |
| `near_zero` | 11.88 | 5.22 | |
| `spikes` | 3.37 | | 6.24 |
| `lockstep` | 3.41 | | 8.47, and sources send **13.25** (13) |

### Prometheus, by both yardsticks

An answer can be compared with the truth **at its own timestamp**, which is what Leeway promises. Or the number that a client
holds can be compared with the truth **of the moment**, every 0.37 s, which is what a dashboard's reader sees. For Leeway that number is
the middle of the latest bounded interval. One run each, at `fa388a0`, with seed 131 and `--seconds 100`, on a 32-core machine
that was lightly loaded by other work.

    python3 ../shared/referee/tracking.py w r      # after the commands at the top of this page

| | Leeway, `kestrel` | Prometheus at 2 s, `kestrel` | Leeway, `noisy` |
| --- | --- | --- | --- |
| outside the bound at its own timestamp | none | 8.0% | none |
| outside the bound by the truth of the moment | 7.1% | 11.7% | 18.3% |
| the same, for sum; avg; min; max | 1.4; 1.0; 0.4; 19.1% | 2.3; 2.0; 0.4; 31.3% | 5.6; 3.1; 4.2; 45.5% |
| mean age of the answer held, from its timestamp | 1.02 s | 1.00 s | 1.07 s |
| bounded; age on arrival, p99 | 99.97%; 0.15 s | | 100.00%; **0.28 s** |
| cores of all central processes | 1.55 | 13.1 | 1.85 |
| of which coordinators; relays; catalog | 0.68; 0.80; 0.07 | | 0.89; 0.90; 0.06 |

Neither system's cores include what runs on the servers. Prometheus was not run on `noisy`.

## The first version

These were in [the benchmarks](../docs/benchmarks.md) at `fa388a0`. "Now" and "the present version" mean that one.

    testing/tools/reference-run.py kestrel --seed 111 --seconds 90

### The reference workloads

`1cde513` against `3460423`, the version before [recovery between regions](far-recovery.md) and [busy coordinators](busy-not-dead.md)
were mended. Runs alternated on a virtual machine with 32 cores (AMD EPYC) that ran nothing else, and none is left out. `kestrel` ran for 90 s and the others
for 70 s, of which 40 s are warm-up. Coordinators had 512 MB heaps. "Withheld" is how long the machine's processors waited for its host's, over a run of
all three workloads. Bold marks a miss by the present version.

| `kestrel` | seed | reports | messages | sources | all | bounded | age p50 | age p99 | coordinators' cores | spikes told in 250 ms | withheld |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 111 | 1.80 | 0.33 | 11.22 | 12.95 | 100% | 0.16 s | 0.22 s | 0.67 | 100% | 194 s |
| before | 112 | 1.78 | 0.33 | 11.22 | 12.98 | 100% | 0.19 s | 0.23 s | 0.74 | 100% | 89 s |
| before | 113 | 1.71 | 0.32 | 11.22 | 12.95 | 100% | 0.16 s | 0.20 s | 0.65 | 99.8% | 16 s |
| now | 111 | 2.33 | 0.48 | **11.94** | **16.07** | **85.6%** | 0.19 s | **0.90 s** | **1.23** | **97.2%** | 408 s |
| now | 112 | 1.69 | 0.31 | 10.82 | 12.57 | 100% | 0.16 s | 0.18 s | 0.60 | 100% | 10 s |
| now | 113 | 1.71 | 0.32 | 11.22 | 12.95 | 100% | 0.17 s | 0.21 s | 0.71 | 100% | 51 s |
| target | | 4 | 0.75 | 11.8 | 15 | 99.9% | | 0.25 s | 1 | 99% | |

| `noisy` | seed | reports | messages | sources | all | bounded | age p50 | age p99 | coordinators' cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 111 | 4.76 | 0.69 | 11.49 | 13.99 | 99.78% | 0.18 s | 0.40 s | 0.89 |
| before | 112 | 4.73 | 0.67 | 11.46 | 13.69 | 99.98% | 0.20 s | 0.25 s | 1.06 |
| before | 113 | 4.63 | 0.67 | 11.46 | 13.64 | 99.99% | 0.16 s | 0.19 s | 0.76 |
| now | 111 | 4.72 | 0.68 | 11.46 | 13.70 | 100% | 0.19 s | 0.23 s | 0.90 |
| now | 112 | 4.68 | 0.67 | 11.13 | 13.36 | 99.98% | 0.15 s | 0.19 s | 0.76 |
| now | 113 | 4.61 | 0.66 | 11.46 | 13.66 | 100% | 0.16 s | 0.20 s | 0.78 |
| target | | 7 | 1 | 12.5 | 16 | 99.9% | | 0.25 s | |

`churn` has quantiles, and ten puts or deletes a second.

| `churn` | seed | reports | sources | all | bounded | ack p99 | put to bounded, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 111 | 2.53 | 10.78 | 13.42 | 98.3% | 0.068 s | 2.48 s |
| before | 112 | 2.44 | 11.40 | 13.61 | 100% | 0.034 s | 1.93 s |
| before | 113 | 2.68 | 11.42 | 13.84 | 100% | 0.035 s | 1.88 s |
| now | 111 | 2.76 | 11.39 | 14.59 | **88.6%** | 0.095 s | **6.07 s** |
| now | 112 | 2.44 | 11.40 | 13.59 | 99.99% | 0.050 s | 1.83 s |
| now | 113 | 2.66 | 11.13 | 13.53 | 100% | 0.037 s | 1.93 s |
| target | | 6 | 12.5 | | 99.5% | 0.1 s | 2.5 s |

So short a window holds a whole number of beats, which moves "sources" by up to 0.7. No notice was false. Three runs of `churn`, two of them of the older
version, each had one put that was never seen bounded. The two versions are equally fast.

**One run of the present version missed badly,** the one from which most time was withheld. To see whether that was a regression, we ran its seed of `kestrel`
again at `1d24298`, for 70 s, three times with each version in turn. Each run was made on a quiet host, and then starved: `taskset -c 0-11`, with six busy loops on the same cores.

| | bounded | age p99 | coordinators' cores | the fleet's cores |
| --- | --- | --- | --- | --- |
| quiet, before | 100, 100, 100% | 0.21, 0.20, 0.18 s | 0.68, 0.69, 0.64 | 1.17 to 1.22 |
| quiet, now | 100, 100, 100% | 0.20, 0.18, 0.21 s | 0.60, 0.64, 0.76 | 1.28 to 1.43 |
| starved, before | 84.0, 80.9, 87.6% | 0.63, 0.67, 0.62 s | 0.83, 0.84, 0.85 | 0.96 to 0.99 |
| starved, now | **84.4, 83.8, 85.5%** | **0.70, 0.64, 0.57 s** | 0.86, 0.86, 0.79 | 1.06 to 1.08 |

So **a starved machine costs bounded answers**, in both versions alike. None was wrong, by the bench's judge; it failed three of the starved runs, two of them of the present
version, because their replay fell over 0.5 s behind. The 60,000 agents take a tenth more processor time than they did, probably for their new look at the clock.

The first version that we measured, `fb01ee8` (tagged `baseline`), had reports of 2.88 on `kestrel` and 7.0 on `noisy`, and an age p99 of
0.36 to 0.44 s, or 1.02 s when starved. This page's history has those runs.

### The profiles

    ./leeway bench --sources 15000 --seconds 48 --seed 14 --profile white_noise

One run each at `1d24298`, on 11 cores. Targets in brackets.

| profile | bounded (99%) | sources (13) | coordinator_messages (2) | coordinator_reports |
| --- | --- | --- | --- | --- |
| `white_noise` | 99.82% | 11.69 | 1.28 | 11.44 |
| `near_zero` | 99.87% | 11.36 | 0.98 | 11.88 |
| `spikes` | 100% | 11.74 | 1.40 | 3.37 |
| `lockstep` | 99.99% | 11.48 | 0.64 | 3.41 |

### Storm

`storm` with seed 96: 60,000 sources, `1d24298`, one run. It was made on a 32-core Xeon. Away from faults the
bounded share was 100% (target 99.5%). Over the whole run the age p99 was 0.17 s, and the coordinators took 1.01 cores.

| fault | flagged (2.6 s) | recovered (2.5 s; 3 s for a coordinator) | dependent queries bounded | others bounded | worst second: sources, coordinators |
| --- | --- | --- | --- | --- | --- |
| surge of 20,000 | | | 100% | 100% | 20.3, 0.9 (limits 30, 3) |
| coordinator killed | | 0.95 s | 100% | 100% | 20.0, 1.3 |
| 12 sources cut | 0.94 s | 0.17 s | | 100% | 20.0, 0.5 |
| largest site cut | 0.35 s | 1.36 s | | 100% | 20.0, 0.6 |
| 1% loss | | | 100% | | 20.2, 0.5 |
| 3,000 clocks 700 ms out | | | 100% | 100% | 21.0, 0.5 |
| 600 sources restarted | 1.20 s | 0.56 s | | 100% | 20.8, 0.8 |
| coordinator paused | | 1.38 s | 100% | 100% | 20.0, 1.2 |
| coordinator killed during a surge | | 0.55 s | 100% | 100% | 20.2, 1.4 |

These times depend on where in the beat a fault falls, so another run can be up to a beat worse. Earlier versions,
run while the machine was overloaded two or three times over, had no offence but missed the bounded shares (60% and 98.8%
away from faults).

## The first round of the flat data path, on `kestrel`

Gains in speed are counted against `527fb20b`. It and `2fc61c0f` ran `kestrel` with seed 4801 alternately, three times each. Each run was measured for 30 s after 160 s of warm-up, and checked by the bench's own judge and not by the referee.
None had an offence, and each was 100% bounded. The command plays the same workload.

    testing/tools/reference-run.py kestrel --seed 4801 --seconds 70

| | `527fb20b` | `2fc61c0f` | target |
| --- | --- | --- | --- |
| reports | 1.93, 1.92, 1.86 | **1.86, 1.84, 1.85** | 1.7 |
| sources send | 14.50, 13.70, 13.32 | **12.01, 11.92, 12.03** | 11.4 |
| age, p50 | 0.278, 0.285, 0.273 s | 0.164, 0.158, 0.138 s | |
| age, p99 | 0.345, 0.351, 0.383 s | **0.211**, 0.198, 0.172 s | 0.2 s |
| off | 1.46, 1.43, 1.44% | 1.26, 1.30, 1.25% | no worse |
| central cores | 2.89, 3.07, 2.83 | **2.18, 1.97, 1.87** | 0.6 of the baseline's |
| of which coordinators | 1.08, 1.18, 1.09 | 0.93, 0.84, 0.77 | |
| of which a zone of 223 servers, with each relay in its own process | 0.025, 0.024, 0.020 | **0.035, 0.024, 0.022** | 0.012 |
| allocated by coordinators, MB a second | 165, 170, 171 | 86, 89, 87 | |
| allocated by relays, MB a second | 218, 217, 215 | 104, 104, 101 | |
| withheld | 11, 29, 9 s | 3, 3, 2 s | |

## Labelled series before the flat data path

**Labelled series overload one machine at 12,000 servers, and more so since the fixes.** The bench failed both runs for their lag, and its own judge checked them. No answer gave a limit as its reason.
We have not traced the difference, nor run this code's series on several machines.

    ./leeway bench --series --sources 12000 --queries 5000 --seconds 80 --seed 3109

| | bounded | reports | age, p99 | cores: central, agents | worst lag of the replay |
| --- | --- | --- | --- | --- | --- |
| `7820bf40` | **23%** | **26.7** | 2.4 s | 17.1, 9.0 | **1.9 s** |
| `bbc28c73` | **44%** | **15.5** | 1.5 s | 14.6, 5.4 | **1.5 s** |
