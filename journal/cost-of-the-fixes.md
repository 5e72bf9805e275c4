# What the fixes since 149041e4 cost together

The two commits ran alternately, three times each, on an otherwise idle virtual machine with 32 cores (AMD EPYC). A cell gives the three runs in order. Failed runs are named below.

## Gauges

    testing/tools/reference-run.py kestrel --seed 7205 --seconds 76 --warmup 60

| 60,000 servers, 5,000 queries | `149041e4` | `2470ab64` |
| --- | --- | --- |
| bounded | 100% | 100% |
| reports, in percent of streaming | 1.714, 1.708, 1.711 | 1.729, 1.722, 1.716 |
| sources send, likewise | 11.51, 11.32, 11.43 | 11.32, 11.35, 11.32 |
| age, p50, in seconds | 0.153, 0.147, 0.136 | 0.186, 0.188, 0.217 |
| age, p99 | 0.194, 0.176, 0.175 | 0.230, 0.233, 0.265 |
| central cores | 1.84, 1.83, 1.73 | 2.14, 2.20, 2.47 |
| of those, the relays' | 0.92, 0.91, 0.88 | 1.16, 1.19, 1.32 |
| the relays' allocation, in MB/s | 97, 95, 96 | 179, 180, 179 |

By medians the fixes cost a fifth more central cores and 0.06 s of age at p99, and hardly any traffic. Most of that work is in the relays. The likely cause is that agents' datagrams are now encrypted (bug 1645), but no run isolated it.
The host was most crowded in the last run.

## Series

    ./leeway bench --series --sources 12000 --queries 5000 --seconds 40 --warmup 80 --seed 22303

| | `149041e4` | `8bd260e0` |
| --- | --- | --- |
| bounded, in percent | 99.93, 99.90, 99.96 | 99.96, 99.95, 99.94 |
| all messages, in percent of streaming | 16.96, 17.74, 16.80 | 16.98, 17.90, 17.15 |
| age, p99, in seconds | 0.345, 0.342, 0.357 | 0.357, 0.387, 0.506 |
| central cores | 2.51, 2.38, 2.35 | 2.46, 2.76, 2.68 |
| the fleet's cores | 1.42, 1.29, 1.37 | 1.53, 1.67, 1.62 |

The figure for reports was not kept from these runs. Both commits come before the fix of bug 2440, which adds values to reports of series.

## Faults, and servers that come and go

These are **single runs** of each commit, in turn. The first three are `reference-run.py` with `--warmup 40`, and had no offence.

| | `149041e4` | `0414671e` | target |
| --- | --- | --- | --- |
| `weathered --seed 7302 --seconds 80`: usable; reports | 100%; 1.96 | 100%; 1.98 | 99.9% |
| `storm --seed 7303`: bounded when calm; the slowest fault settled in; reports | 100%; 2.8 s; 2.23 | 100%; 1.4 s; 2.21 | |
| `planet --seed 7301`: the same | 99.95%; 2.5 s; 3.47 | **99.38%**; 3.2 s; 3.50 | 99.7% |
| `bench --series --living --sources 12000 --queries 5000 --seed 44013 --seconds 40 --warmup 60`: usable; reports | 99.8%; 9.48 | **86.4%**; **10.63** | 99.9%; 10 |
| the same with 60,000 servers, seed 44012 and the default times | 98.1%; 8.11 | **80.7%**; 9.58 | 99.9%; 10 |

A first run of `planet` could not be judged for either commit, on a host that kept the cores waiting for 27 to 49 minutes in all.

With `--living`, the alerts on one customer were only 20% and 28% usable, against 100% and 99%. No test had noticed that ([2620](bugs/bug-2620-new-servers-inherit-a-loss.md)).
The run of `0414671e` with 60,000 servers **failed**. Its replay lagged by 3.9 s, which alone fails a run ([611](bugs/bug-611-false-offences.md)), and its count of offences was not kept.

## Servers that come and go, on the final code

    ./leeway bench --series --living --sources 12000 --queries 5000 --seed 44014 --seconds 30 --warmup 50

All six runs passed, with no offence. `0980dc39` has the fixes of bugs 2690, 2691 and [2710](bugs/bug-2710-groups-outgrow-their-share.md).

| three runs each, alternately | `149041e4` | `0980dc39` |
| --- | --- | --- |
| usable, in percent | 99.57, 99.10, 99.82 | 99.68, 99.75, 99.25 |
| the same, of alerts on one customer (`CustomerAlert`) | 100, 99.87, 100 | 99.99, 99.99, 100 |
| of `TopCustomers` | 98.69, 96.89, 99.66 | 99.08, 99.61, 96.90 |
| of `Percentage` | 98.44, 97.77, 99.35 | 98.85, 98.88, 98.30 |
| of the worst of the other four kinds | 99.76, 99.22, 99.75 | 99.80, 99.74, 99.64 |
| of all kinds, away from faults | 99.98, 99.98, 99.94 | 99.98, 99.97, 99.97 |
| in the worst 10 s | 99.35, 98.63, 99.75 | 99.52, 99.63, 98.87 |
| reports, in percent of streaming | 11.45, 13.57, 11.47 | 12.54, 11.09, 13.05 |
| sources send, likewise | 16.53, 16.84, 16.93 | 16.94, 16.37, 16.59 |
| age, p50, in seconds | 0.349, 0.364, 0.324 | 0.363, 0.392, 0.369 |
| age, p99 | 0.615, 1.422, 0.473 | 0.747, 0.600, 0.976 |
| central cores | 4.65, 5.08, 4.24 | 5.43, 4.80, 5.37 |
| the fleet's cores | 2.10, 2.26, 2.03 | 2.48, 2.35, 2.34 |
| the coordinators' allocation, in MB/s | 599, 686, 549 | 817, 764, 741 |
| a coordinator's peak memory, in MB | 2,028, 1,439, 1,330 | 1,341, 2,092, 1,347 |
| seconds that the cores waited for the host | 25, 24, 3 | 15, 4, 3 |

The alerts on one customer are as usable as before the fixes. Both commits miss the targets of 99.9% usable and 10 for reports. The 14 s that are judged include a surge.
By medians the fixes cost 15% more central cores, though the ranges overlap, and 11% more of the fleet's. These runs show no difference in the usable share, reports or peak memory.

### Before the fixes of 2690 and 2691

The same command was run earlier with `8b587f37`.

| three runs each, alternately | `149041e4` | `8b587f37` |
| --- | --- | --- |
| offences | 0, 0, 0 | **1**, 0, 0 |
| usable, in percent | 99.69, 99.73, 99.75 | 95.64, 96.97, 96.89 |
| the same, of alerts on one customer | 100, 100, 100 | 78.32, 83.14, 84.52 |
| the same, of fleet-wide queries away from faults | 100, 100, 100 | 79.24, 84.62, 83.97 |
| reports, in percent of streaming | 10.75, 13.21, 12.07 | 14.48, 11.41, 13.00 |
| sources send, likewise | 16.80, 17.97, 17.45 | 17.64, 17.37, 16.42 |
| age, p50, in seconds | 0.352, 0.328, 0.337 | 0.506, 0.340, 0.339 |
| age, p99 | 0.578, 0.631, 0.577 | 1.387, 0.670, 0.971 |
| central cores | 4.55, 4.42, 4.65 | 6.46, 4.80, 5.16 |
| the fleet's cores | 2.10, 2.05, 2.13 | 3.01, 2.33, 2.33 |
| a coordinator's memory, in MB | 1,339, 1,332, 1,342 | 2,070, 1,931, 1,883 |
| seconds that the cores waited for the host | 18, 10, 15 | 62, 4, 16 |

The first run of `8b587f37` **failed** with an offence ([2690](bugs/bug-2690-alert-not-firing-in-the-bench.md)). The fix of 2620 won back only part of the usable share, and that of [2691](bugs/bug-2691-rare-series-still-often-unusable.md) came after these runs.
The alerts on one customer are a sixth of the queries, and are counted in the whole usable share and in the fleet-wide one. By calculation the other kinds were 99.0, 99.7 and 99.3% usable, against 99.6 to 99.7%.

## Gauges, on the final code

    testing/tools/reference-run.py kestrel --seed 7305 --seconds 76 --warmup 50

All six runs passed. They had no offence and were 100% bounded, and every spike was told within 250 ms.

| three runs each, alternately | `149041e4` | `4d4108bb` |
| --- | --- | --- |
| reports, in percent of streaming | 1.690, 1.803, 1.726 | 1.744, 1.716, 1.695 |
| sources send, likewise | 11.31, 11.33, 11.31 | 11.37, 11.32, 11.31 |
| off the present truth, in percent | 1.31, 1.30, 1.23 | 1.37, 1.31, 1.41 |
| age, p50, in seconds | 0.137, 0.154, 0.144 | 0.192, 0.198, 0.188 |
| age, p99 | 0.185, 0.182, 0.167 | 0.215, 0.231, 0.225 |
| central cores | 1.74, 1.85, 1.88 | 2.29, 2.34, 2.26 |
| of those, the relays' | 0.85, 0.91, 0.92 | 1.18, 1.22, 1.20 |
| the fleet's cores | 2.17, 2.34, 2.47 | 2.77, 2.81, 2.78 |
| cores of one zone's two relays | 0.022, 0.023, 0.021 | 0.028, 0.023, 0.030 |
| peak memory of such a relay, in MB | 170, 173, 169 | 173, 173, 177 |
| a coordinator's peak memory, in MB | 1,164, 1,161, 1,137 | 1,136, 1,108, 1,105 |
| seconds that the cores waited for the host | 18, 7, 12 | 4, 30, 26 |

By medians the fixes cost 24% more central cores, 19% more of the fleet's and 0.04 s of age at p99. So the target of 0.2 s, which `149041e4` meets, is missed. These runs show no difference in traffic.

### Earlier runs, two of which failed

The same command was run earlier with `8b587f37`. **The second run of each commit failed** with no verdict, and the errors were not kept. In that of `149041e4` the relays took 6.4 cores. That of `8b587f37` came next, and ended early with a tenth of the usual processor time. The others had no offence, and were 100% bounded.

| first and third runs | `149041e4` | `8b587f37` |
| --- | --- | --- |
| reports | 1.683, 1.688 | 1.712, 1.712 |
| sources send | 11.33, 11.30 | 11.31, 11.31 |
| age, p50 | 0.161, 0.143 | 0.185, 0.179 |
| age, p99 | 0.201, 0.184 | 0.229, 0.221 |
| central cores | 2.03, 1.81 | 2.22, 2.12 |
