# Shedding whole queries in an overload

## The problem

Overload was a cliff. Once the simulation charged for work, three coordinators with 2,005 queries showed it in seconds. The table gives
the answers that were usable in time at each of seven beats, before any mending (`LoadedCluster`, one run, which repeats exactly):

| one step takes | busiest coordinator | usable in time |
| --- | --- | --- |
| 100 µs | 28 to 39% busy | all |
| 200 µs | 53 to 75% | all |
| 250 µs | 67 to 97% | 1,084 to 2,005 |
| 300 µs | 80 to 100% | 0 to 597, and mostly 2 |

So half as much work again as fits left nothing.
