# First scrapes, and reports that are drafted

## The problem

At 60,000 servers the bench's fleet was 11.4 s late at its first step, 1.1 s at the step where its 30 s windows fill, and 0.8 s after one put of a new window. The limit is 0.5 s ([611](bugs/bug-611-false-offences.md)).
An agent's first scrape took 1.3 ms and 930 KB with its profile, and its collector 0.5 ms more. A steady beat takes 0.19 ms with the report.

**The limit.** The relays and coordinators took 15 of the 32 cores then. So a step may cost about 14 cores for 2.3 s, which is 0.5 ms for each agent, or under three steady beats.

Samples by the tenth of a second showed a second cause. The collector's eight threads kept each process paused for over a third of the time, in pauses of 150 to 200 ms, and got only 3 to 5 cores.

## What changed

| change | why |
| --- | --- |
| A `Plan` holds what follows from an expression's text, from its order on. A process shares equal plans. | Each leaf parsed its marks, compiled its patterns, interned its names and built its lender's selector, several times over. |
| The rates of a new input wait in a `Backlog`, and each quiet scrape sets up one block from the recording. | They can have no value for seconds. One is set up at once if it could fill by the next scrape, so no value comes later. |
| Windows of different lengths are blocks of their own. | A window that fills, or an order, wakes half as much. |
| Sums find their groups while their windows fill. | That was a third of the scrape at which they filled. |
| A new narrow window borrows from the start, if its metric has at most 128 series. | It was filled, dropped for the loan at the next waking, and its groups were found again. |
| A profile is scanned only when a recording's series have changed, and a process makes equal ones once (`Memo`). One is not compared with itself. | That comparison alone allocated 230 KB. |
| A source drafts its report when it looks at its clock, 120 to 360 ms before the beat. | Reading and encoding were 25 of the 46 us that it spent just after the beat. |
| Series state their cover as gauges do. | A scrape in the 15 ms before a beat gave both values, even to a report that came in 1 ms. No relay checks what an agent remembers, so that is read again with the whole cover (`SeriesCoverTest`). At first it was not, which a review found. |
| The fleet's collector has half of the cores. | See above. It was not measured apart. |

## What they gained

One thread played 3,000 of the full workload's servers, with their own expressions (35 each), the fleet's collector and no sockets. Times are microseconds for each agent, with the making of its page and one collector's thread.
Old and new ran side by side, once, on a crowded machine on which the same code varied by half between runs. So only the bytes are solid. Both gave the same reports and profiles, for 200 servers and 200 steps.

| step | before: scrape, profile, report, collector | in all | after | in all | allocated by scrape and profile, KB |
| --- | --- | --- | --- | --- | --- |
| the first | 1,175, 285, 22, 298 | 1,806 | 236, 59, 17, 82 | 421 | 835 to 123 |
| each of the next 12, but the 7th | 47, 6, 12, 0 | 78 | 119, 2, 21, 32 | 187 | 3 to 44 |
| 10 s windows fill | 400, 5, 104, 166 | 690 | 154, 2, 49, 93 | 310 | 143 to 58 |
| 30 s windows fill | 441, 5, 60, 107 | 626 | 195, 2, 53, 60 | 326 | 163 to 64 |
| steady | 60, 6, 24, 9 | 112 | 64, 2, 29, 10 | 118 | 4 to 4 |

So the peak is under a quarter of what it was, but the first 13 steps together cost only about a fifth less. **A steady scrape gained nothing,** and may have lost a few microseconds to having more blocks. An agent still holds 244 KB.

The changes were added in stages, and were not measured singly. The plans, a backlog by metric and the profile's shortcuts took the first scrape from 1,076 to 164 us, and its profile from 519 to 197. The `Memo` took the profile to 59.
Finding groups early took the step at which 30 s windows fill from 375 to 259 us, and blocks by length with early loans took it to 183.

**At full size, in one run on a quiet machine, the worst lag fell from 11.5 to 2.0 s,** with the other changes of that day. So the run still fails.

The draft was not timed at full size. The bench's spread went from 350 to 210 ms by an estimate, and not by a measurement. In a bench of 6,000 servers on four cores, which was still putting its queries, drafts took under half of the reading and encoding out of the burst.
That run was 0.5 s late at its first step, at which it had few queries yet, and 1.6 s late while they were put. So it failed.

## What did not help, or was not built

| option | why not |
| --- | --- |
| Setting up all the windows of one metric in one scrape | The first six steps then cost 150 to 310 us each, and the ten after them were idle. |
| Shenandoah for the fleet | In the rig it paused for under 6 ms. But scrapes were about 15% slower, and a cycle took about 0.8 ms an agent, which at full size is 25 core-seconds for each process about once a minute. It was not tried at full size. |
| Encoding a report in the thread that scrapes, while the values are in its cache | The encoder's dictionaries belong to the reporting thread, which must never wait. A draft saves no work, and wastes it when a scrape follows: about a fifth of the time, by arithmetic. |
| Building nodes when an expression is ordered | The reporting thread would do it, under the evaluator's lock. |
| Compiling the whole program while its windows fill | A trace follows the values that are present, and there are none. |

**A wrong lead.** The rig's checksum of the reports once differed from the old code's. The rig had given one table of labels to two sets of exporters, so some series were equal, and those were called ambiguous a few scrapes later than before.
A waiting expression does say `warming_up` where it might have given another reason.

## What stands in the way

- **A put of a new window over the whole fleet** has every agent play its recording and compile a block in the same step. The backlog cannot spread that, since the recording can fill the window at once.
- **A steady scrape** is about 40% programs, and the rest is recording and misses of the cache. A series that comes or goes still wakes its blocks, which was a third of the players' time at full size.
- **The collector** copies all that a step of set-up makes, in pauses that stop 30,000 agents at once.
