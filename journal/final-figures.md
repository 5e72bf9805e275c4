# The runs behind the benchmarks

[The page of benchmarks](../docs/benchmarks.md) had grown to 32 KB, and only two of its sections were of the present design. [That page](figures-up-to-the-flat-path.md) and [the ones before it](earlier-figures.md) are kept whole.
This entry has every run that was made to replace it. None was repeated or left out.

Each pair of commits ran alternately, the older first, three times each, on a fresh virtual machine of 32 cores (AMD EPYC) that ran nothing else. Every seed was new.
A cell gives the runs in order. "Withheld" is how long the machine's processors waited for its host's, in all.

The workloads with faults kept their own 40 s of warm-up, since 160 s would have left time for only half of them. Both commits are then still compiling when the first fault comes.
That may be why the baseline settles so slowly on `planet`, but we have not tried it with a longer warm-up.

## `planet` and `weathered`

    testing/tools/reference-run.py planet --seed 7101 --warmup 40
    testing/tools/reference-run.py weathered --seed 7102 --seconds 80 --warmup 40

No run had an offence or an unacknowledged write, and the bench passed all twelve. Over both workloads the host withheld 19, 31 and 22 s from the baseline, and 17, 34 and 4 s from `0b04e5af`.

| `planet` | `527fb20b` | `0b04e5af` |
| --- | --- | --- |
| bounded, % | 90.53, 87.58, 88.04 | 93.19, 93.80, 93.12 |
| bounded away from faults, % | 97.67, 97.83, 95.85 | 99.93, 99.94, 99.95 |
| age p50, s | 0.458, 0.446, 0.458 | 0.330, 0.332, 0.331 |
| age p99, s | 2.165, 2.008, 2.063 | 0.808, 0.781, 0.781 |
| reports | 4.489, 4.082, 4.233 | 3.495, 3.331, 3.489 |
| messages | 1.555, 1.448, 1.485 | 1.176, 1.068, 1.139 |
| sources send | 14.96, 14.99, 14.96 | 12.39, 12.27, 12.43 |
| off, % | 4.61, 4.17, 4.55 | 4.11, 4.24, 4.06 |
| central cores | 5.69, 5.62, 5.51 | 3.72, 3.68, 3.62 |
| first kill: recovered, s | 7.69, 6.75, 3.18 | 3.44, 1.49, 3.30 |
| first kill: settled, s | 24.01, 23.00, 22.78 | 2.39, 0, 2.80 |
| cut: flagged, s | 2.17, 1.22, 2.43 | 2.67, 1.86, 1.33 |
| cut: settled, s | 2.37, 5.49, 3.85 | 2.06, 2.97, 2.30 |
| cut: other queries bounded, % | 98.03, 97.82, 98.89 | 98.49, 98.61, 98.42 |
| surge: settled, s | 14.67, 11.71, 19.87 | 3.33, 2.26, 3.69 |
| second kill: settled, s | 13.20, 10.57, 18.76 | 2.16, 0, 2.57 |

The catalog's leader was never in the region that was cut. Messages and the sources' traffic are under the baseline's, but over their targets of 1 and 12, and over what [the design before cells](figures-up-to-the-flat-path.md#long-lossy-links) sent.

| `weathered` | `527fb20b` | `0b04e5af` |
| --- | --- | --- |
| usable, % | 99.99, 99.98, 99.96 | 100, 100, 100 |
| in bound, % | 93.56, 93.40, 93.53 | 94.17, 94.14, 94.19 |
| large sums in bound, % | 99.99, 100, 100 | 100, 100, 100 |
| bounded, % | 78.11, 77.49, 77.79 | 78.93, 78.33, 79.09 |
| bounded with no member missing, % | 99.17, 98.69, 99.49 | 100, 100, 100 |
| named as missing without cause, % | 7.0, 10.3, 4.6 | 0, 0, 0 |
| age p99, s | 0.446, 0.455, 0.386 | 0.228, 0.230, 0.219 |
| reports | 2.398, 2.502, 2.412 | 2.152, 2.141, 2.039 |
| messages | 0.754, 0.778, 0.749 | 0.631, 0.639, 0.588 |
| sources send | 13.95, 14.55, 13.96 | 11.78, 11.32, 11.20 |
| off, % | 1.58, 1.59, 1.52 | 1.30, 1.31, 1.29 |
| central cores | 3.71, 4.04, 3.75 | 2.19, 2.17, 1.88 |

## `storm` and `restless`, on a crowded host

    testing/tools/reference-run.py storm --seed 7103 --warmup 40
    testing/tools/reference-run.py restless --seed 7104 --seconds 76 --warmup 40

Over both workloads the host withheld 6,479, 243 and 398 s from the baseline, and 950, 201 and 519 s from `f59212ed`. The bench failed the baseline's first run of each, and the referee gave no figures for either.
Its replay of `storm` had fallen 17 s behind. The other ten runs passed, with no offence and no unacknowledged write.

| `storm` | `527fb20b`, second and third | `f59212ed` |
| --- | --- | --- |
| bounded, % | 94.52, 87.74 | 91.31, 96.91, 86.56 |
| bounded away from faults, % | 98.54, 98.62 | 100, 100, **91.99** |
| age p99, s | 1.868, 1.959 | 0.444, 0.273, 0.644 |
| reports | 2.418, 2.477 | 2.167, 2.178, 2.209 |
| sources send | 14.38, 14.90 | 11.49, 11.48, 11.51 |
| the same in the first surge's worst second | 31.6, 33.3 | 24.5, 24.3, 23.2 |
| that surge's sums shown in 400 ms, % | 74.7, 100 | 100, 100, 100 |
| off, % | 3.47, 3.36 | 2.95, 2.95, 2.73 |
| central cores | 3.89, 4.84 | 3.23, 2.73, 2.84 |
| settled, s: first surge | 0, 13.95 | **5.80**, 0, 0 |
| coordinator killed | 16.42, 15.54 | 0, 0, 0 |
| 12 servers cut | 1.14, 1.91 | 0.23, 1.00, 0.27 |
| largest site cut | 0.54, 1.38 | 0.13, 0.36, 0.10 |
| 1% loss | 3.27, 9.68 | 0, 0, 0 |
| clocks stepped | 0, 0 | 0, 0, 0 |
| servers restarted | 1.62, 2.32 | 0.78, 1.40, 0.92 |
| coordinator paused | 5.93, 0 | 0, 0, **3.91** |
| second surge | 0, 0 | 0, 0, **8.32** |
| coordinator killed during it | 0, 0 | 0, 0, **7.04** |

**Two runs of three miss the target of 2.5 s.** They are the two from which the host withheld most, but we have only the total for each, so that is a guess at the cause.
In the first, only 71% of the answers were bounded during the 1% loss, and they took 11.4 s to be bounded again, though they stayed usable. In the third, answers were already poor at 152 s, before the pause at 160 s.

| `restless` | `527fb20b`, second and third | `f59212ed` |
| --- | --- | --- |
| in bound, % | 86.16, 78.57 | 99.91, 99.73, 99.84 |
| bounded, % | 85.75, 78.01 | 95.56, 92.69, 95.56 |
| named as missing without cause, % of those named | 84, 93 | 0, 97, 4 |
| age p99, s | 0.887, 2.368 | 0.297, 0.828, 0.428 |
| reports | 2.757, 3.277 | 2.189, **2.429**, 1.924 |
| sources send | 14.50, 15.25 | 11.33, 11.36, 11.42 |
| off, % | 2.11, 2.30 | 1.73, 1.97, 1.43 |
| central cores | 4.62, 5.21 | 2.28, 2.86, 2.02 |

## `kestrel`, on a crowded host

    testing/tools/reference-run.py kestrel --seed 7105 --seconds 76

The baseline's first run reached our limit of 420 s and gave no figures, so it has two runs in place of three. The other five passed, with no offence and no unacknowledged write.

| | `527fb20b`, second and third | `408045e6` |
| --- | --- | --- |
| bounded, % | 99.86, 99.99 | 100, 100, 100 |
| reports | 2.148, 2.099 | **1.702, 1.743, 1.717** |
| messages | 0.710, 0.672 | 0.452, 0.452, 0.464 |
| sources send | 14.65, 14.61 | **11.42**, 11.32, 11.37 |
| age p50, s | 0.360, 0.322 | 0.174, 0.135, 0.184 |
| age p99, s | 0.480, 0.439 | **0.225**, 0.171, **0.246** |
| off, % | 1.52, 1.43 | 1.32, 1.23, 1.34 |
| spikes told in 250 ms, % | 99.3, 98.9 | 100, 100, 100 |
| central cores | 3.82, 3.30 | 1.89, 1.60, 2.04 |
| of which coordinators | 1.47, 1.24 | 0.83, 0.68, 0.88 |
| of which a zone's lone relays | 0.028, 0.029 | **0.013, 0.013, 0.016** |
| the agents' cores | 3.04, 2.71 | 2.39, 2.23, 2.66 |
| allocated by coordinators; by relays, MB a second | 176, 173; 231, 229 | 62, 63, 63; 95, 95, 94 |
| withheld, s | 55, 139 (789 in the first) | 544, 64, 60 |

Cores and ages are worse than [those of `0df8d7a5`](figures-up-to-the-flat-path.md#the-baseline), which took 1.58 to 1.63 cores. The baseline's rose by about as much, so the machine is the likely cause, but the two newer commits were not alternated.
Those earlier runs measured 30 s, which holds 17 beats in the time of 16.67, and so overstated traffic by 2%. These measure 20 whole beats. That explains most of the fall in what sources send, and about a third of the fall in reports.
