# Figures of the first version

These were in [the benchmarks](../docs/benchmarks.md) at `fa388a0`. "Now" and "the present version" mean that one.

    testing/tools/reference-run.py kestrel --seed 111 --seconds 90

## The reference workloads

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

## Data that no filter can help

    ./leeway bench --sources 15000 --seconds 48 --seed 14 --profile white_noise

One run each at `1d24298`, on 11 cores. Targets in brackets.

| profile | bounded (99%) | sources (13) | coordinator_messages (2) | coordinator_reports |
| --- | --- | --- | --- | --- |
| `white_noise` | 99.82% | 11.69 | 1.28 | 11.44 |
| `near_zero` | 99.87% | 11.36 | 0.98 | 11.88 |
| `spikes` | 100% | 11.74 | 1.40 | 3.37 |
| `lockstep` | 99.99% | 11.48 | 0.64 | 3.41 |

## Faults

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
