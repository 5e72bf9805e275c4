# Living series on 1,000 small machines

**The small machines are not the limit. The slowest coordinator is.** No answer was wrong on 1,000 machines, but only 97.3% were usable away from the faults, reports were 17.6%, and four of five faults took over 4 s to settle.

## The questions

Each was written down before its cluster was started.

1. Do relays, coordinators and clients hold 60,000 servers of `--series --living` and 5,000 queries, on `planet`'s links at an MTU of 1,500, when the fleet does not share their cores?
   [One machine collapsed](living-series-in-real-processes.md) with the fleet taking over a third of its cores, so it could not say. This run also rehearsed the next.
2. Does the slowest of 1,000 small machines spoil fleet-wide answers? Their own clocks, stalls and losses cannot be had on fewer.
   This was meant to wait until [the million](a-million-living-servers.md) had passed. It had not, and we went ahead, since this fleet is of 60,000 servers and those now held.

**An earlier rehearsal**, at `6463c346`, had 1,200 servers and 100 queries on 20 machines, most with one core, in four places with `planet`'s delays and losses. A coordinator was killed, a site and a region were cut off, a process of relays was paused,
and one machine of the fleet was destroyed 28 s before the end. The record survived, and had no offence. 90% of the answers were usable away from the planned faults, a figure that includes the lost machine's silence.
The kill settled in 2.3 s, and the cuts in under 1 s. The pause took 13 s from its start, but it lasted 7 s and held both relays of 674 servers. The surge took 5.9 s, which we have not traced.
The machines' own agents were not queried, since their coordinator's certificate lacked its name. That was mended, and tried on one machine only.

## The runs

The workload is `--series --living --planet --sources 60000 --queries 5000 --seconds 280 --warmup 160`, which has 1,000 customers' alerts besides. Security was on. All six regions had `planet`'s 15 links, with their jitter and loss.
A coordinator was killed at 180 s, a site was cut off at 214 s, the surge came at 239 s, a process of relays was paused at 290 s, and `latam` was cut off at 326 s. The surge and the region's cut lasted 20 s, and the others 7 s.

The machines were virtual. Their traffic goes through tunnels that use their own cores, their speeds differ by up to a factor of two, and the host withheld up to 12% of a coordinator's time.
Coordinators had four cores each and a profiler. Each run was made once, and misses are in bold.

| | needed | first | second | third |
| --- | --- | --- | --- | --- |
| commit; seed | | `0b04e5af`; 51004 | `f1af18d3`; 51004 | `19d3f159`; 51005 |
| machines; cores | | 66; 223 | 66; 206 | 1,000; 1,108 |
| machines of servers; of relays | | 19; 16 | 19; 16 | 558; 396, with one core each |
| coordinators; `--spread` | | 16; 300 ms | 16; 300 ms | 24; 150 ms |
| offences | 0 | **2,551** | **2** | 0 |
| usable away from faults | 99.9% | **82.7%** | **96.1%** | **97.3%** |
| the same, fleet-wide | 99% | **83.0%** | **94.3%** | **97.5%** |
| age, p50 and p99 | | 1.01, 2.00 s | 0.86, 1.66 s | 0.61, 1.57 s |
| counting each report | under 10% | **22.4%** | **14.0%** | **17.6%** |
| settled: the kill | 4 s | **33 s** | **17 s** | 1.9 s |
| the site's cut | 4 s | **171 s** | 2.1 s | **6.3 s** |
| the surge | 4 s | **153 s** | **41 s** | **15 s** |
| the pause | 4 s | **never** | **10 s** | **17 s** |
| the region's cut | 4 s | **47 s** | **6.8 s** | **8.1 s** |
| the fleet's worst lag, once compiled | 0.5 s | **6.3 s** | **1.9 s** | 0.2 s |
| a coordinator's thread, mean and busiest | | 77, 97% | 60, 90% | 52, 90% |
| cores: coordinators; relays; catalog | | 18; 5.4; 0.6 | 14; 5.4; 1.1 | 20; 8.8; 1.6 |
| cores: the fleet; clients | | 10.9; 1.0 | 9.5; 0.9 | 17.3; 0.9 |
| CPU from outside: median machine; busiest coordinator | | 23%; 62% | not read | 9%; 69% |
| memory from outside: median machine; fullest | | 32%; 37% | not read | 33%; 46% |

Cores are as Linux counts them inside the machines, without the tunnels. The first run's coordinators are scaled up from 13 of the 16. The figures from outside are shares of each machine's own, read once in the measured part. Memory says little, since heaps were fixed and touched beforehand.
In the first run a coordinator's heap held 1 GB after a young collection. On 66 machines the paused process held relays of 7,709 servers, and on 1,000 of 475.

### The first: more coordinators did not divide the work

We had guessed that the fleet and the relays were what sank one machine. Given their own cores, their machines were a quarter busy, and every coordinator's thread was full from before the first step.
All servers were silent at 36 s, most answers were back by 90 s, and it fell over again at 139 s with no fault.

| share of the thread | cause |
| --- | --- |
| 47% | Over long links a coordinator also answered every query with a member in its zones. One gave 3,500 answers at each beat, where its share was 380. |
| 23%, while queries were put | Each put indexed the changed zones anew. |
| 8%, within the 47% | Each alert with a page looked up its missing servers by id, whenever a zone fell silent, came back or changed. |

The second run had all three mended, and coordinators that wait longer before they stand down. They were not measured one by one.
For the third cause, `LostServers` keeps a set of positions for each zone, and looks by id only for a server that has left its slot. Reviewing pages fell from 12% of the thread to 7%, but fewer zones were silent too.
Keeping the lists and searching them only when a page might end would be cheaper still, but a server that stays dead would then hold every list since it died.

One core was too little for a catalog member, which was 75 to 90% busy from outside. Its own process took 0.2 cores.

**The offences** were 2,539 of `reported` and 12 of `members`. A search of the record for servers named outside their time found 17, all between 27 and 68 s. They had left, and were still named as missing up to 46 s later, never in an answer to act on.
The `members` answer that we read names one of them. That is the symptom of [the fourth million](a-million-living-servers.md), two causes of which were mended after this build.

### The second: it holds, but late

Everything was answered from 60 s on. But an answer that takes over 1.1 s arrives after the one before has expired, and in calm stretches 8 to 25% did.

**The two offences** are of `alert`, on one group of `max(...) by (rack) > 0.9 for 30s`, which tolerates five missing servers. It was firing before the coordinator was killed. At 183.2 s its answer lacked the one full server and was unknown,
so the judge started the wait again. At every later beat it was bounded above 0.9, and it fired at 212.0 s, two beats before the judge allows. That is exactly when a coordinator would fire that had the condition true from 181.4 s on,
and a coordinator does use late evidence for which it sends no new answer. So the alert was probably right and the judge too strict. We could not show that, since the record lacked `alert_on`. It has that now, and the judge is unchanged.

### The third: 1,000 machines

Starting the machines took 10 minutes, and copying 60 MB to them 3 more. The fleet enrolled within 40 s, and queries were put at 74 a second. No machine was lost.

- **Clocks.** chrony's offsets to one machine were under 0.08 ms at p99, and 1.1 ms at worst, in 204,000 samples. The judge's slack was 2 ms.
- **Relays** took at most 8% of their one core, for up to 1,074 servers. Three were swapped in the measured part.
- **About 40 servers were silent** at each look in the warm-up, as on 66 machines. That is the number that the workload keeps crashed and not yet retired, or new.
- **Coordinators.** One was on a slow machine in the largest region, and its thread was 90% busy where the others' were 39 to 77%. It stood down once in the measured part, during the surge. At calm beats, up to a quarter of all answers expired shortly before the next came.
  Half as many coordinators again took only an eighth off each one's thread. Every coordinator admits each new roster for every query, and answers whatever its clients watch as well as its own share.
- **The packaged agent** ran on 998 machines' own `/proc`, with a small cluster of its own, and took 0.45% of a core and 68 MB at the median. Its three fleet-wide queries were bounded at 217 of 228 beats, and the region was cut off for 11.
  Every answer had 998 members, and every count held 998. Its `avg(cpu_pct)` was within 0.5 of the mean of `vmstat` in each whole stretch of 36 s.
- **Fleet-wide answers** were no less usable than the rest. Only 4.5% of the servers that answers named as missing had no cause in the workload, against 35% on 66 machines.
- **Settling** needs 99% of the dependent answers to be usable, which is more than calm beats gave. So those times mostly measure lateness: the pause left only 168 answers with a silent zone.
  But after each cut, 900 to 5,200 answers stayed unusable as `not_enrolled` for a beat or two. `7408da2d` is meant to mend that, and came too late for this run.
- **Reports** rose from 14.0 to 17.6%, with another seed, more coordinators and a shorter spread. We did not find which of those did it.

## What limits it next

A coordinator's one thread, on which a beat takes 0.9 s of these cores. The profile is flat: 31% answering, 9% partials, 8% admitting the roster, 7% planning, 6% reviewing pages again and 6% digests.
Judging is slow too. Each of the first two records took 16 minutes on eight cores.

## A rehearsal with threads and regions

The question was written before its 23 machines were borrowed. Over `planet`'s links at an MTU of 1,500, do 60,000 living servers of series stay usable with four coordinators,
and does a region that is cut off go on answering its own queries at that size? One machine cannot play that fleet and its links on time.

It ran once, at `1d398752b`, with seed 9106, `--seconds 200 --warmup 130`, and coordinators of eight cores in four regions. Their machines were slow: a loop that reads memory took 1.6 to 2.3 s, against 1.0 on the best.
Half of the clients were in `apac-east`, which was cut off for 20 s.

| | needed | measured |
| --- | --- | --- |
| offences | 0 | 0, judged by side (below) |
| usable, away from faults | 99.9% | **86.3%** |
| age, p50 and p99 | 1 s | 0.67, **1.80 s** |
| reports | under 10% | 7.4% |
| puts never acknowledged | 0 | **886** of 6,100 |
| settled: a killed coordinator; a site's cut | 4 s | 2.9 s; 2.1 s |
| the surge, a paused relay, the catalog's outage, the region's cut | 4 s | **never** |
| the fleet's lag; once compiled | 0.5 s | **6.0 s; 1.5 s** |

**The cut region answered, but at this size only about a third of its own queries were usable.** Of 90, between 10 and 82 were at each beat of the cut, and most of the rest were `zone_silent`. That had begun eight beats before the cut, and went on after it.
One of the region's two processes of relays, on four cores that it shared with its fleet, took 2.4 times the other's processor time, so we suspect that machine. That is not proven.
Outside, 343 to 540 of the 558 queries of other regions were usable, and most of the rest were shed. The killed coordinator took over 20 s to come back, and its heap was touched first.

Puts went on trickling while the status showed 42% headroom. [That was the pacer](load-over-long-links.md), and explains nearly all of the unusable share. [The run was made again](#the-same-rehearsal-with-puts-and-relays-mended) with that mended.

**The judge does not know of clients inside a cut.** It takes the region's servers to be silent for everyone, and so found 8,342 offences. Its eleven examples were all of clients inside, during the cut.
We judged the answers from 245 s on again in two halves, with the cut as each half saw it: of `apac-east` for those outside, and of the other five regions for those inside. Neither half had an offence.

## The same rehearsal, with puts and relays mended

The questions were written before the 23 machines were borrowed. With far clients' puts paced once and the active relays spread evenly, are all queries admitted, and does the cut-off region answer its own?
Is the result good enough that 1,000 machines could teach anything more? And do acknowledged puts and steps outlast a real loss of power, which a kill on one machine cannot show?

The plan ran once more on 23 machines, at `7032c5941`. Besides [the mends of pacing and shedding](load-over-long-links.md), the active relays were spread evenly and the fleet's machines had six cores in place of four, so no gain here is of one change alone.

| | needed | before | now |
| --- | --- | --- | --- |
| puts never acknowledged | 0 | **886** | 0 |
| usable, away from faults | 99.9% | **86.3%** | **95.1%** |
| age, p50 and p99 | 1 s | 0.67, **1.80 s** | 0.55, **1.31 s** |
| reports | under 10% | 7.4% | 8.1% |
| settled: a killed coordinator; a site's cut | 4 s | 2.9 s; 2.1 s | 2.6 s; 2.0 s |
| the surge; a paused relay; the catalog's outage | 4 s | **never** | **14.9 s; 7.4 s; 5.5 s** |
| the region's cut | 4 s | **never** | **not in the 13 s that were left** |
| inside the cut, its own queries usable | 99.9% | **about a third** | **82.1%** |
| the fleet's lag, once compiled | 0.5 s | **1.5 s** | **2.6 s** |
| offences | 0 | 0 | 7, which were [the judge's](changed-checks.md#a-ratios-group-whose-numerator-has-no-series) |

- **Calm beats** had 99 to 99.7% of the queries usable in time. The rest mostly lacked a member. Two such beats were late for a third of the queries, which was not traced.
- **Inside the cut,** 110 of the 113 queries that name the region were usable at every beat. The judge also counts those that only happen to have all their members there. Of those in the workload 17% select a rack, to which no zone is pinned, and that is probably the rest.
- **Queries were shed** for 20 s while windows first filled, and for the last 7 s, after the cut had healed and four beats had been late. The surge shed none.
- **The puts took 160 s,** at 25 to 75 a second, with a stop while queries were shed.
- The record was not judged again with the changed check. The seven beats were compared with that server's series in the workload.
