# The JVM's settings for relays and coordinators

## The problem

A zone of 220 servers whose relays had processes of their own took 0.022 to 0.035 cores, where the target is 0.012. Half of that was compiling, and so was a quarter of a lightly loaded coordinator's time.

Runs differ by a fifth on this shared machine, so each comparison was made **within one run**, with different settings in different processes. A changed launcher, which was not kept, did that.
Figures are thousandths of a core, from the scheduler's counts for each thread over 40 s after a warm-up of 160 s. Each is one run.

## A lone zone

Each run had six equal zones of 220 sources, with 477 queries of `kestrel`. The figures are for both of a zone's relays.

| run | settings | in all | their loops | compiling |
| --- | --- | --- | --- | --- |
| 1 | G1, as before | 20.8 | 11.6 | 6.7 |
| 1 | the serial collector | 15.7 | 8.9 | 4.7 |
| 1 | and no optimising compiler | 13.0 | 9.3 | 1.7 |
| 1 | serial, and optimising only after 20 times as many calls | 17.9 | 12.5 | 3.1 |
| 2 | serial, with 16 MB for young objects | 17.5 | 10.4 | 4.8 |
| 2 | and first compiling after 30 calls, not 200 | 11.5 | 7.8 | 2.0 |
| 2 | **and less inlining** | 11.0 | 7.6 | 1.5 |
| 2 | every threshold at 1.5%, and less inlining | 12.5 | 5.6 | 5.4 |
| 2 | huge pages and less inlining, with the usual thresholds | 16.8 | 10.7 | 3.9 |
| 2 | first compiling after 30 calls, and no optimising compiler | 9.7 | 7.9 | 0.2 |

We had blamed the optimising compiler, but the interpreter cost as much. Code that runs once a beat needs 256 beats, or eight minutes, to be compiled at all.

The last row is the cheapest in this window, and was not chosen. Compiling ends, and the row with low thresholds shows that the loops then take 30% less. Large zones of series need that compiler too.

Relays have the parallel collector and not the serial one. It has the same cheap barriers and no thread that works between pauses, and the bench's processes of many relays can have the same settings.
In those, G1's refinement had been 8% of the time, and the parallel collector took 3.5% in all.

With the packaged settings and [fewer wakes](waking-less.md#a-second-pass), the six zones of a third run took 11.1, 11.4, 12.0, 12.2, 15.3 and 15.5. **Their mean of 12.9 just misses the target.**
The lone zone of a profiled run of 60,000 sources on a loaded machine still took 23.

## Coordinators

One run had four coordinators for 8,000 sources.

| settings | in all | its two loops | the optimising compiler | that compiler since the start |
| --- | --- | --- | --- | --- |
| as before | 108 | 68 | 31 | 23 s |
| code that is never thrown away for a surprise | 98 | 70 | 22 | 23 s |
| **less inlining** | 89 | 66 | 18 | 14 s |
| that, sooner compiling, and optimising only after eight times as many calls | 110 | 90 | 14 | 7 s |

Less inlining is `-XX:InlineSmallCode=500 -XX:FreqInlineSize=80 -XX:MaxInlineLevel=6`. To see that it does not harm series, four replays of 2,500 living servers and 1,500 queries ran side by side.
With it the compiler had taken 35 s against 59 s, and the replay had played 65 beats against 59. To force the inlining of `Rows` as well gained nothing (63), and to limit only the depth saved little (57 s).
No long run has compared the settings once all compiling has ended.
