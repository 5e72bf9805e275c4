# Full size, after the mends

An earlier round of mends had taken 60,000 living servers from 98% usable to collapse without anyone seeing it. So the same workload was run while this round's were made.

    ./leeway bench --series --living --sources 60000 --queries 5000 --seconds 100 --warmup 130 --seed 11011

Each run had 32 virtual cores. *Wait* is how long those waited for the host's, and shows how crowded it was. Runs with the same seed were made one after the other. Every run failed, since the replay lagged by about 10 s.

| commit | seed | wait | usable | writes never acknowledged | offences |
| --- | --- | --- | --- | --- | --- |
| `4ae91c522`, a few mends | 11002 | 477 s | 74.07% | 1,196 | 0 |
| `88368e2df`, before the mends | 11003 | 18 s | 92.06% | 36 | 0 |
| `fa21f66aa`, about half | 11003 | 4 s | 96.54% | 0 | 0 |
| `fb4b3ceaa`, the last release | 11011 | 19 s | 83.92% | 124 | **2** |
| `926a2d915`, nearly all | 11011 | 5 s | 98.45% | 0 | 0 |
| `fb4b3ceaa` | 11012 | 8 s | 98.48% | 0 | 0 |
| `926a2d915` | 11012 | 5 s | 98.83% | 0 | 0 |
| `fb4b3ceaa` | 11013 | 5 s | 99.15% | 0 | 0 |
| `926a2d915` | 11013 | 30 s | 95.57% | 0 | 0 |
| `40a2078c3`, all | 11014 | 776 s | 52.60% | 3,573 | 0 |
| `40a2078c3` | 11014 | 267 s | 83.69% | 1,036 | 0 |

**Neither version is shown to be faster.** The medians of the three pairs are 98.48 and 98.45%, and in each pair the run with less wait did better.

**A crowded host still brings collapse.** In the worst run, only 2,034 queries had been admitted by the end, and tens of thousands of servers were silent at a time. Sources sent 12.06% of streaming's messages. [Earlier versions](sixty-thousand-with-threads.md#a-fixed-heap-on-crowded-hosts) were 27 to 64% usable on such hosts. The last commit had no quiet host, so a cost of the last mends is not ruled out.

**The two offences** were of alerts, as in [bug 4260](bugs/bug-4260-clear-in-a-surge.md). Their record was not kept, so they were not traced. No run since [5202's mend](bugs/bug-5202-overload-clears-alerts.md) has had one, which is too little to prove it the cause.
