# The runs behind the benchmarks

Every run was on a virtual machine with 32 cores (AMD EPYC) that ran nothing else, though its host had other tenants. All had new seeds and default settings.
"Wait" is how long the processors waited for the host, in core-seconds. Traffic is in percent of streaming. [The benchmarks](../docs/benchmarks.md) have the commands.

## A healthy fleet, against the first release

Three pairs ran alternately, with `fa388a0` first. It has no `reference-run.py`, so its own bench replayed and judged the same workload. All six runs passed, with no offence.

    python3 ../shared/workloads/make.py kestrel w --seconds 100 --seed 10401
    ./leeway bench --workload w --record r

| | `fa388a0` | | | `fd9f107d2` | | |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 10401 | 10402 | 10403 | 10401 | 10402 | 10403 |
| wait | 150 | 60 | 4 | 171 | 90 | 16 |
| bounded, % | 97.98 | 100 | 100 | 100 | 100 | 100 |
| age, p50, s | 0.223 | 0.167 | 0.159 | 0.168 | 0.154 | 0.161 |
| age, p99, s | 0.345 | 0.275 | 0.201 | 0.271 | 0.180 | 0.206 |
| reports | 1.94 | 1.78 | 1.78 | 1.74 | 1.62 | 1.68 |
| messages | 0.36 | 0.33 | 0.33 | 0.43 | 0.40 | 0.42 |
| sources send | 11.53 | 11.35 | 11.35 | 11.24 | 11.20 | 11.43 |
| off, % | | | | 1.43 | 1.42 | 1.32 |
| spikes, all told within 250 ms | | | | 522 | 548 | 541 |
| the catalog's cores | 0.06 | 0.06 | 0.06 | 0.09 | 0.08 | 0.09 |
| coordinators' cores | 0.86 | 0.69 | 0.64 | 0.93 | 0.76 | 0.87 |
| relays' cores | 1.12 | 0.95 | 0.94 | 1.11 | 0.96 | 1.07 |
| central cores | 2.04 | 1.70 | 1.64 | 2.13 | 1.80 | 2.03 |
| of which compiling | | | | 0.22 | 0.19 | 0.23 |
| the fleet's cores | 1.68 | 1.48 | 1.38 | 2.50 | 2.28 | 2.52 |
| a coordinator's peak memory, MB | 649 | 652 | 622 | 1,172 | 1,198 | 1,198 |

**The target of 0.75 of the first release's central cores is missed.** The medians give 1.20, and the pairs 1.05, 1.06 and 1.24, of which the last was the quietest. The ranges overlap.
The later commit sends 6 to 10% fewer reports, and stayed bounded on the crowded host. Its agents take 1.5 to 1.8 times the cores, and its coordinators nearly twice the memory. The first release had no estimates, and did not encrypt its datagrams.

## Gauges under faults

These workloads had not run at full size since `295e4b20d`, though threads, shedding and regions had changed the coordinators. The question was whether any had broken them.
**Each workload is a single pair,** with `295e4b20d` first. All six runs passed both the bench's judge and the outside referee, with no offence and no unacknowledged write.

| | `weathered`, seed 10101 | | `planet`, 10102 | | `storm`, 10103 | |
| --- | --- | --- | --- | --- | --- | --- |
| | `295e4b20d` | `fb4b3ceaa` | `295e4b20d` | `fb4b3ceaa` | `295e4b20d` | `fb4b3ceaa` |
| wait | 15 | 9 | 6 | 6 | 12 | 52 |
| bounded, % | 78.75 | 78.67 | 92.89 | 92.70 | 96.32 | 96.68 |
| away from faults | | | 99.95 | 99.90 | 100 | 100 |
| usable | 100 | 100 | | | | |
| within the bound | 93.83 | 93.86 | | | | |
| silent servers flagged within, s | | | 1.46 | 1.01 | 2.31 | 1.78 |
| the slowest fault settled in, s | | | 8.47 | 7.94 | 1.59 | 1.80 |
| age, p50, s | 0.212 | 0.189 | 0.360 | 0.346 | 0.182 | 0.179 |
| age, p99, s | 0.258 | 0.253 | 0.831 | 0.746 | 0.590 | 0.279 |
| reports | 1.976 | 1.949 | 3.343 | 3.419 | 2.157 | 2.092 |
| messages | 0.556 | 0.506 | 1.102 | 1.108 | 0.561 | 0.520 |
| sources send | 11.29 | 11.27 | 12.34 | 12.29 | 11.49 | 11.47 |
| coordinators' cores | 1.01 | 1.08 | 1.78 | 1.92 | 1.37 | 1.56 |
| relays' cores | 1.22 | 1.08 | 2.05 | 1.94 | 1.30 | 1.27 |
| central cores | 2.35 | 2.28 | 4.02 | 4.06 | 2.79 | 2.97 |

| `planet`: settled in, and the share of dependent answers that were bounded | `295e4b20d` | `fb4b3ceaa` |
| --- | --- | --- |
| a coordinator is killed | 1.7 s; 99.8% | 2.6 s; 92.2% |
| a region is cut off | 2.8 s; 17.1% | 2.3 s; 18.7% |
| a surge | 8.5 s; 89.5% | 7.9 s; 93.3% |
| a kill during it | 6.9 s; 86.4% | 6.7 s; 90.6% |

Only the first kill is clearly worse, and one pair cannot tell that from where in the beat it fell. Both commits miss the 4 s for the surge with a kill, which [earlier runs](final-figures.md) with other seeds met.
In both, a few hundred answers were not bounded 7 s after the surge began. That relapse was not traced.

## A cold start

These are three runs of `0ab8b4523`, with no other commit beside them. All passed, with no offence. The times of half and of 99% are from the records, and the others are the bench's.

| seconds from the launch | seed 10301 | 10302 | 10303 |
| --- | --- | --- | --- |
| wait | 11 | 1 | 26 |
| catalog up | 3.7 | 2.7 | 4.4 |
| coordinators healthy | 16.2 | 8.8 | 23.9 |
| fleet enrolled | 19.7 | 13.6 | 27.0 |
| half of the queries bounded | 29.1 | 22.1 | 40.9 |
| puts acknowledged | 35.6 | 28.0 | 48.6 |
| 99% bounded | 34.4 | 29.3 | 49.8 |
| all bounded | 36.1 | 29.3 | 49.8 |

The target of 20 s is missed. The puts take 14 to 22 s, mostly with a headroom of 25 to 60%, where they [once took 3 s](cold-start.md). The third run shed 957 queries for a moment.
The target is for a full catalog, which the bench cannot start with, so these runs also include enrolling and the puts.

## 12,000 living servers of series

These are three runs of `0ab8b4523`, in turn with the cold starts. None had an offence or an unacknowledged write. **The second and third failed,** for the replay's lag in the warm-up.

| | seed 10201 | 10202 | 10203 |
| --- | --- | --- | --- |
| wait | 5 | 48 | 6 |
| usable, % | 99.64 | 99.65 | 99.83 |
| away from the surge | 99.80 | 99.74 | 99.83 |
| the same, of fleet-wide queries | 100.00 | 99.97 | 99.99 |
| the worst 10 s | 98.78 | 98.98 | 99.39 |
| `Percentage` | 98.73 | 98.67 | 99.40 |
| `TopCustomers` | 99.24 | 99.26 | 99.57 |
| both kinds of alert | 100 | 100 | 100 |
| the worst of the other three kinds | 99.78 | 99.76 | 99.94 |
| age, p50 and p99, s | 0.28, 0.37 | 0.38, 0.56 | 0.27, 0.37 |
| sources send | 12.02 | 12.28 | 11.84 |
| messages | 2.63 | 2.59 | 2.39 |
| reports | 7.55 | 7.52 | 7.18 |
| coordinators' cores | 2.33 | 3.40 | 2.28 |
| relays' cores | 1.08 | 1.61 | 1.09 |
| central cores | 3.71 | 5.50 | 3.70 |
| the replay's worst lag, s; once compiled | 0.32; 0.07 | 0.95; 0.09 | 0.80; 0.06 |
| answers that `expired` | 9 | 6 | 9 |
| `not_enrolled` | 9,782 | 10,659 | 13,952 |
| `source_silent` | 101,052 | 100,565 | 96,031 |
| `too_wide` | 460 | 342 | 178 |
| `value_unknown` | 6,949 | 8,059 | 9,049 |
| `warming_up` | 38,546 | 40,258 | 35,685 |

The target of 99.9% away from the surge is missed, and not for speed: hardly an answer expired, and the crowded run did about as well as the others. Fleet-wide queries meet it.
So the loss is probably in small selections, while a member is joining or has died. That was not traced.

## 60,000 living servers of series

**The cluster misses every target for usable answers, and one run of three had offences.** Three pairs ran alternately, with `295e4b20d` first. Each commit ran its own bench. All six failed, since the replay lagged.
The measured minute begins at 130 s, and the surge at about 150 s.

| | `295e4b20d` | | | `94d244e2d` | | |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 10501 | 10502 | 10503 | 10501 | 10502 | 10503 |
| wait | 32 | 10 | 22 | 7 | 11 | 29 |
| offences | 1 | 0 | 12 | 0 | 0 | 3 |
| usable, % | 0.01 | 0.03 | 0.05 | 96.41 | 97.58 | 82.86 |
| away from the surge | 0.02 | 0.03 | 0.01 | 97.45 | 99.40 | 98.36 |
| the same, of fleet-wide queries | 0 | 0 | 0 | 98.15 | 99.91 | 99.90 |
| the worst 10 s | 0 | 0 | 0 | 90.67 | 89.45 | 20.71 |
| `BitsDifference` | | | | 97.86 | 98.72 | 82.76 |
| `CustomerAlert` | | | | 98.86 | 98.99 | 85.84 |
| `FullFilesystems` | | | | 97.23 | 97.22 | 84.74 |
| `Latency` | | | | 97.26 | 97.87 | 82.55 |
| `MemoryAlert` | | | | 99.79 | 99.67 | 88.52 |
| `Percentage` | | | | 96.50 | 96.76 | 83.25 |
| `TopCustomers` | | | | 86.82 | 93.52 | 71.80 |
| writes never acknowledged | 0 | 0 | 2 | 0 | 0 | 10 |
| from a write to its acknowledgement, p99, s | 6.9 | 6.4 | 29.0 | 24.4 | 8.1 | 39.3 |
| age, p50, s | 0.90 | 1.98 | 1.77 | 0.69 | 0.77 | 0.72 |
| age, p99, s | 0.91 | 2.97 | 2.52 | 2.06 | 1.72 | 1.39 |
| sources send | 12.44 | 14.23 | 18.06 | 11.93 | 11.99 | 12.06 |
| messages | 0.85 | 2.06 | 1.15 | 1.77 | 1.89 | 2.63 |
| reports | 1.30 | 3.63 | 1.82 | 7.50 | 7.84 | 8.26 |
| coordinators' cores | 4.58 | 5.14 | 4.93 | 5.09 | 5.46 | 6.41 |
| of which collecting | 0.32 | 0.62 | 0.48 | 0.42 | 0.46 | 1.44 |
| the largest coordinator's memory, MB | 3,729 | 4,216 | 4,023 | 6,111 | 6,553 | 6,591 |
| relays' cores | 1.90 | 2.64 | 3.06 | 4.74 | 5.15 | 5.01 |
| the catalog's cores | 0.18 | 0.16 | 0.14 | 0.50 | 0.46 | 0.49 |
| central cores | 6.68 | 7.96 | 8.22 | 10.36 | 11.11 | 11.95 |
| the fleet's cores, less collecting | 5.37 | 5.79 | 6.65 | 5.73 | 6.20 | 6.52 |
| the replay's worst lag, s | 6.8 | 5.0 | 5.5 | 12.2 | 10.7 | 12.4 |
| the same, once compiled | 0.28 | 0.30 | 0.46 | 0.44 | 0.29 | 2.53 |

`295e4b20d` collapsed in all three, so its traffic, ages and cores are of a cluster that answered almost nothing. Its offences were a missing group, and lists of missing members that named a stranger or one server twice.

This is how many of its 6,000 queries `94d244e2d` had shed, with the headroom in brackets. The status went unanswered only once, at 10 s with seed 10503.

| at | 30 s | 60 s | 90 s | 120 s | 140 s | 160 s | 170 s | 180 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10501 | 4,481 (41%) | 303 (21%) | 0 (29%) | 0 (39%) | 0 (33%) | 285 (39%) | 151 (43%) | 0 (46%) |
| 10502 | 4,197 (27%) | 394 (40%) | 13 (25%) | 0 (38%) | 0 (41%) | 125 (26%) | 0 (26%) | 0 (36%) |
| 10503 | 4,431 (40%) | 347 (32%) | 1,091 (0%) | 0 (37%) | 0 (38%) | 1,874 (0%) | 37 (18%) | 180 (26%) |

| its answers that were not bounded | 10501 | 10502 | 10503 |
| --- | --- | --- | --- |
| `catalog_unconfirmed` | 0 | 0 | 9,054 |
| `expired` | 9,058 | 12,143 | 23,975 |
| `not_enrolled` | 8,865 | 8,147 | 6,377 |
| `overloaded` | 3,208 | 996 | 8,475 |
| `source_late` | 8,126 | 8,001 | 3,534 |
| `source_silent` | 86,838 | 92,397 | 71,386 |
| `too_wide` | 567 | 511 | 438 |
| `value_unknown` | 6,020 | 5,618 | 5,098 |
| `warming_up` | 23,447 | 22,774 | 20,937 |
| `zone_silent` | 32,282 | 10,679 | 38,492 |

- **This is worse than [`4de45af4e`](sixty-thousand-with-paced-puts.md),** which was 98.8 to 99.1% usable on a quiet host and shed nothing in the surge. The two were not alternated, and had other seeds and machines, so a regression is likely but not shown.
  The bench has also changed, and now spreads the active relays evenly.
- **The three offences were not traced, since the record was not kept.** All were of the kind `alert`. The one example says "it was not clear" of a `widened` group with no interval, 31 of its 33 members missing, and dozens of sites unheard.
  The example was cut off before its query. Whether the product or the judge is wrong is not known.
- **The surge of the third run nearly stopped the cluster.** Its coordinators spent three times as much on collecting as in the other two, and the fleet fell 2.5 s behind.
- The cores come to 22 to 25 times [the limit](where-the-time-goes.md#the-limit) of 0.45 for relays and coordinators, and a typical age to 17 to 19 times the limit of 40 ms. The phases of a beat were not profiled in these runs.

## After the floor under a filter's count

The mend of bug 4103 changed the filters after the runs above. So three pairs of 12,000 living servers ran alternately, with `--seconds 100 --warmup 80` and seeds 10601 to 10603. None had an offence, and all six failed for lag.

| | `94d244e2d` | `39586fdbd` |
| --- | --- | --- |
| wait | 1,644, 5, 21 | 5, 7, 5 |
| usable, % | 98.91, 99.68, 99.66 | 99.63, 99.64, 99.71 |
| away from the surge | 99.00, 99.69, 99.78 | 99.78, 99.80, 99.81 |
| reports | 7.26, 7.95, 6.48 | 7.53, 8.26, 7.00 |
| central cores | 4.07, 4.08, 3.88 | 4.04, 4.05, 4.16 |

The first run's host was crowded, and it left 52 writes unacknowledged. **Reports are 0.3 to 0.5 higher in every pair,** and the usable share is about the same. Other commits lie between the two, so this does not isolate that mend.
