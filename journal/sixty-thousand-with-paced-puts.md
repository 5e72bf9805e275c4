# 60,000 living servers, with paced puts

**The cluster now gets through the surge without shedding, on fewer cores, but still misses its target of 99.9% usable.** On a quiet host, `4de45af4e` was 99.1% and 98.8% usable, and `cdcffc1eb` 97.4% and 98.0%.
The host was crowded during the first pair, which were 96.7% and 35.9% usable. `4de45af4e` had no offence, and `cdcffc1eb` had one. Every run failed the bench, since its replay lagged.

All six runs were on one virtual machine with 32 cores (AMD EPYC) that ran nothing else, though its host had other tenants.

    ./leeway bench --series --living --sources 60000 --queries 5000 --seconds 100 --warmup 130 --seed 9201

That is the workload of [the last comparison](sixty-thousand-with-threads.md), with new seeds. It measures the 60 s from 130 s on, and the surge begins at about 150 s.

## The comparison

The commits ran alternately, with `cdcffc1eb` first, and each pair had a new seed. Each commit ran its own bench. The later one gives coordinators larger heaps and other options for their collector, and starts relays with their whole heap.
It has [paced puts](pacing-by-time.md), [the shared beat](the-coordinators-own-thread.md) and everything else since, so this does not tell what any one change gains.

**The pair of seed 9201 is no fair comparison.** The processors waited eight times as long for the host in the first run as in the second.

| | `cdcffc1eb` | | | `4de45af4e` | | |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 9201 | 9202 | 9203 | 9201 | 9202 | 9203 |
| processors' wait for the host, core-seconds | 2,036 | 3 | 3 | 241 | 3 | 7 |
| usable, % | 35.92 | 97.43 | 98.02 | 96.74 | 99.13 | 98.75 |
| away from the surge | 38.04 | 99.61 | 99.38 | 96.87 | 99.28 | 99.50 |
| the same, of fleet-wide queries | 50.19 | 99.92 | 99.72 | 98.97 | 99.92 | 99.91 |
| the worst 10 s | 0.79 | 89.35 | 91.97 | 91.93 | 98.07 | 96.90 |
| `BitsDifference` | 27.20 | 98.44 | 98.72 | 97.15 | 99.27 | 98.88 |
| `CustomerAlert` | 73.70 | 97.51 | 99.05 | 98.56 | 99.67 | 99.43 |
| `FullFilesystems` | 35.05 | 97.80 | 98.39 | 97.98 | 98.82 | 98.32 |
| `Latency` | 31.56 | 98.28 | 98.73 | 95.54 | 99.43 | 98.97 |
| `MemoryAlert` | 73.56 | 99.64 | 99.73 | 98.86 | 99.93 | 99.89 |
| `Percentage` | 25.00 | 96.97 | 97.05 | 96.52 | 98.09 | 97.64 |
| `TopCustomers` | 19.84 | 93.32 | 94.22 | 92.21 | 98.58 | 98.00 |
| offences | 0 | 1 | 0 | 0 | 0 | 0 |
| writes never acknowledged | 4,142 | 0 | 0 | 3 | 0 | 0 |
| from a write to its acknowledgement, p99, s | 60.0 | 8.2 | 8.1 | 8.3 | 0.3 | 1.4 |
| age, p50, s | 0.77 | 0.77 | 0.77 | 0.82 | 0.69 | 0.73 |
| age, p99, s | 2.40 | 1.58 | 1.37 | 1.95 | 1.19 | 1.58 |
| sources send, % of streaming | 12.04 | 11.88 | 11.93 | 12.45 | 11.84 | 11.77 |
| messages | 3.64 | 1.86 | 1.69 | 1.92 | 1.78 | 1.62 |
| reports | 6.58 | 7.72 | 7.14 | 8.19 | 7.60 | 7.02 |
| coordinators' cores | 6.73 | 6.23 | 5.77 | 6.46 | 4.75 | 5.12 |
| of which collecting | 2.38 | 1.45 | 1.32 | 1.65 | 0.42 | 0.52 |
| the largest coordinator's memory, MB | 4,253 | 4,267 | 4,265 | 6,599 | 6,574 | 6,149 |
| relays' cores | 3.85 | 4.74 | 4.57 | 5.00 | 4.58 | 4.48 |
| the catalog's cores | 0.52 | 0.49 | 0.44 | 0.46 | 0.45 | 0.47 |
| central cores | 11.15 | 11.50 | 10.82 | 11.98 | 9.82 | 10.11 |
| the fleet's cores, less collecting | 7.18 | 5.73 | 5.64 | 6.48 | 5.59 | 5.69 |
| the replay's worst lag, s | 9.6 | 12.4 | 10.4 | 13.8 | 10.2 | 11.5 |
| the same, once compiled | 9.57 | 0.34 | 0.32 | 4.68 | 0.26 | 0.23 |

The first column flatters the cluster. Only 1,789 queries had been admitted by 180 s, and a query that was never sent is owed no answer.

This is how many queries were shed, with the headroom in brackets. All but the first run had about 6,000 queries. The bench asks for the status every 5 s.

| at | 30 s | 60 s | 90 s | 120 s | 140 s | 160 s | 170 s | 180 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `cdcffc1eb`, 9201 | 90 (67%) | 592 (0%) | 380 (40%) | 1,222 (0%) | no answer | 1,430 (65%) | 127 (29%) | 418 (29%) |
| 9202 | 1,052 (37%) | 0 (33%) | 0 (41%) | 0 (52%) | 0 (36%) | 413 (39%) | 0 (19%) | 0 (38%) |
| 9203 | 904 (25%) | 0 (25%) | 0 (53%) | 0 (58%) | 0 (44%) | 475 (0%) | 0 (45%) | 0 (39%) |
| `4de45af4e`, 9201 | 5,421 (0%) | 925 (3%) | 0 (26%) | 4,344 (15%) | 0 (0%) | 0 (0%) | 0 (11%) | 0 (24%) |
| 9202 | 930 (28%) | 0 (0%) | 0 (29%) | 0 (44%) | 0 (42%) | 0 (40%) | 0 (29%) | 0 (43%) |
| 9203 | 2,689 (42%) | 187 (34%) | 0 (50%) | 0 (46%) | 0 (53%) | 0 (36%) | 0 (40%) | 0 (28%) |

These are the reasons of the answers that were not bounded. They count answers, not time, and many such answers are still usable.

| | `cdcffc1eb` | | | `4de45af4e` | | |
| --- | --- | --- | --- | --- | --- | --- |
| seed | 9201 | 9202 | 9203 | 9201 | 9202 | 9203 |
| `catalog_unconfirmed` | 3,864 | 0 | 0 | 741 | 0 | 0 |
| `expired` | 8,824 | 14,251 | 11,944 | 19,368 | 4,001 | 4,453 |
| `not_enrolled` | 1,231 | 8,308 | 8,298 | 8,437 | 8,214 | 9,121 |
| `overloaded` | 14,856 | 1,216 | 1,132 | 1,100 | 0 | 0 |
| `source_late` | 4,481 | 6,897 | 8,911 | 15,168 | 3,970 | 3,170 |
| `source_silent` | 8,638 | 85,545 | 91,679 | 85,694 | 87,057 | 95,542 |
| `too_slow` | 0 | 20 | 0 | 0 | 0 | 0 |
| `too_wide` | 180 | 462 | 505 | 624 | 525 | 452 |
| `value_unknown` | 1,212 | 6,017 | 5,767 | 6,312 | 5,969 | 5,837 |
| `warming_up` | 2,903 | 23,936 | 23,383 | 22,880 | 23,834 | 22,756 |
| `zone_silent` | 14,787 | 21,627 | 14,162 | 29,153 | 11,078 | 17,708 |

## What the two quiet pairs show

- **The gain is in the surge.** No query was shed for it, against over 400. The worst 10 s rose from 89 to 92% to 97 to 98%, and about a third as many answers expired.
- **Away from the surge there is no gain.** One pair was better and one worse. The age's 99th percentile went both ways too.
- **Coordinators take 0.7 to 1.5 fewer cores,** mostly by collecting less. They take about 2 GB more memory each.
- Two pairs are few. `b3fbd8df1`, which is a little older than `cdcffc1eb`, was 94.0 to 98.9% usable with other seeds, and one of these two runs is inside that range.

## What is worse, or still wrong

- **The cold start is no better, and the status now goes unanswered in it.** In every run of `4de45af4e`, no coordinator answered at 5 s. That lasted until 15 s with seed 9203, and until 20 s with 9201.
  It never happened in the quiet runs of `cdcffc1eb`. With seed 9203, three times as many queries were still shed at 30 s. The cause was not looked for.
- **A somewhat crowded host still makes the cluster shed.** With seed 9201, `4de45af4e` shed 4,344 queries at 120 s, and had taken them back by 140 s. Most of that was before the measured minute, so its 96.7% flatters it. Three writes were never acknowledged.
- **Whether paced puts end [the cycle of a starved cluster](sixty-thousand-with-threads.md#a-fixed-heap-on-crowded-hosts) at this size is untested.** Only `cdcffc1eb` met a host as crowded as those.
- **The offence of `cdcffc1eb` was not traced, since the records were not kept.** It was of the kind `alert`, "it was not clear", in `q9` at revision 5083:
  `max(1 - node_memory_MemAvailable_bytes{pool="p68"} / node_memory_MemTotal_bytes{pool="p68"}) by (region) > 0.8 for 30s`.
  The group `eu-north` was `clear`, though it was bounded between 0.8848 and 0.8867, with none of its 17 members missing. Three clean runs of `4de45af4e` do not show that so rare a fault is mended. [Its likeliest cause](bugs/bug-4060-a-lost-report-restarts-a-wait.md) was found later.
