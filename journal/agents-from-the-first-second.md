# Agents that are cheap from the first second

**The problem.** `bench --series --living` at 60,000 servers had [collapsed three times](living-series-in-real-processes.md), and the fleet was the first cause.
In real processes, 6,000 agents took 0.78 cores when steady and 2.2 while windows filled. Their start cost about 9 ms each: 35% of the time went to nodes, and 23% to the collector.
A healthy run of 5,000 fell 3 s behind at steps 0, 6 and 11, which are the first scrape and those at which windows fill.

## A miss of the cache takes 500 ns

The first three changes below removed much work and gained little time. So the machine, a busy virtual one, was measured: following pointers through 512 MB took 495 ns a step, and independent reads of the same memory took 40 ns each.
An agent whose state is in the cache has a steady beat of about 30 us, and one among a thousand had 95 us. So what counts is how many misses wait for each other.
`Prefetch` reads a scrape's windows, tapes and tracks in three short passes before the work, so that their misses overlap. A real daemon's cache is as cold at each scrape.

## What each change gains

One thread played 600 or 1,000 of the full workload's servers, with no sockets. Each got its own 35 expressions over the first 28 steps, as it would from 100 puts a second.
Times are for each agent and beat. Each pair ran side by side, once, and the same code varied by 30% from run to run, so only the bytes are solid.

| change | time | allocated in the first 32 steps | promoted in 66 steps |
| --- | --- | --- | --- |
| before | 183 us at first and 110 later, and 74 and 29 for the collector | 71 KB a beat | 736 KB |
| Programs run while windows fill. A narrow window borrows from one that is filling, and a short window's ring has its size from the start. | none that showed, since orders wake the blocks anyway | 66 KB | 671 KB |
| A log refers to a tape and copies no frames. A process decodes an expression once, and a repeated order does nothing. | orders 14 to 9 us, reports 29 to 23 | 56 KB | 579 KB |
| Labels remember their normal form and their key. | first scrapes 129 to 111 us | 48 KB | 579 KB |
| Prefetching | steady 92 to 78 us | | |
| An order divides only the blocks that it affects. | its share 16% to 10% | 47 KB | 554 KB |
| A number's bytes are written without a branch. | steady 82 to 73 us | | |
| An order adds a line, and rebuilds nothing. | orders 9 to 2 us | 45 KB | 515 KB |

With every expression there from the start, a beat at which windows fill now takes 34 to 40 us, and a steady one 46. The first scrape takes 380 us, and one at which windows have just filled takes 185.
An agent holds 290 KB in 2,200 objects, of which 90 KB are its recording.

These were not measured apart:

- A session copies its last datagram into one buffer, and a report is measured for splitting in a buffer of the thread's.
- Each metric ends its chunks at other scrapes. All had ended theirs at step 64, which put the fleet 1.9 s behind.
- An encoder keeps its keys through a short outage. It had spelt them all again after each stale beat, just when relays were overloaded.
- A pattern's steps allocate nothing, for [bug 977](bugs/bug-977-burst-of-costly-queries.md).

## The fleet's process

| 5,000 servers and 1,500 queries, with every role on four cores | the first 20 s | lag at step 0 | the collector, in the whole run |
| --- | --- | --- | --- |
| the parallel collector | 26 core-seconds | 5.5 s (the run's worst) | 8.3 s |
| G1 without refinement, and with small promotion buffers | 29 | | 7.6 s |
| and a rehearsal | 18 | 3.3 s | 7.7 s |

G1 was kept, since the parallel collector must stop for many seconds when a long run fills the heap. On one thread, G1 took a quarter less with these options than without.

The rehearsal plays 600 throwaway stores before the first step. A real server interprets its first scrapes on its own processor, but one process of the fleet would interpret thousands at once. It changes no value and no time of the workload.

## Four runs of 60,000 on 24 cores

**The first collapsed, and the young generation of 96 MB was the cause.** It had been chosen at 6,000 servers. At 30,000 a process allocated 1 GB a second, which is 12 pauses, and each had to stop 48 threads on cores that were full.
The players were always behind, and yet ran or waited for a core in only 27 s of 150. The agents' sockets filled with old requests, and each was answered by the slow path, which promoted an object for each expression, until the heap was full.

So the young generation now follows the heap, there are fewer players than cores, and stale results are read from the tape. An agent ignores a request that is too old for any relay to be waiting, or that may have been queued since before its report.

**The second recovered** once its queries were put, at 80 s. It also had changes to the relays, and another run shared four of its cores until about step 30.
The fleet took 7 to 8 cores until then, and 5 to 7 afterwards. It was 5 s behind at step 0 and 12 s at step 19, and at most 0.53 s in the measured part.
Young collections were 4 to 8% of its steady time, but two concurrent marks took up to 30% while they lasted.

**The third had eight coordinators, and all its queries before the first step.** It was 7 s behind at step 0, 3.7 s at step 6 and 1.5 s at step 17, and then on time with 4.6 cores. From 130 s on two things spoilt it.

- Marking and the mixed collections after it took a quarter of the time. An agent promotes about 610 KB in a run of 133 steps, and marking began at 510. The heap now has at least 820 KB for each, and marking begins at 90%.
  A ring is rearranged in place when a series goes, which saves 22 KB. A run of much over 300 s will still be marked.
- One query with a new window over the whole fleet put the players 10 s behind. A new window is played from before any series went, and the search for that place decoded five minutes of the recording.
  A track now notes its first and last loss, and results are written only for the last scrape. On one thread such a beat went from 5.4 times a steady one to 3.6. All 60,000 agents still take it in the same step.

**The fourth had all these changes.** Its heap was never marked. The fleet took 7 to 7.7 cores while the queries were put, 4.8 when steady, and 5.3 to 6.1 with later puts and the surge. So the aim of 4 cores is missed, and so is being on time from the start:
it was 11 s behind at step 0 and 4 s at step 17. In the measured part it was under 0.45 s behind, but for 0.89 s after a put with a new window over the whole fleet. The cores in this section are twice those in one process's profile.

## The daemon

At 1dd4ac33a, `testing/tools/agent-cost.py --seconds 900` gave 0.78% of a core and 92 MB at the peak, with all 80 queries bounded. That is one run, beside other work.

## What did not help, or was not built

| option | why not |
| --- | --- |
| Fast paths for ordinary quotients and exact sums (36f2976ae) | They gained 1 us, for a second copy of trusted arithmetic. |
| Loops in place of streams where leaves are made | The first scrape went from 381 to 378 us. |
| The compiler's usual limits on inlining and traps | Nothing was quicker. |
| Keeping each report, for when it is asked for again | It would promote 1 KB a beat, and a report that is dated again differs. Reading a tape again takes no longer than sending. Not built. |
| Leaving a window empty until the recording can fill it | Every agent would replay its recording at the same step, and a window of over 15 minutes could not. Not built. |
| A block for each window, and not for each metric | Orders would wake less, but each block adds misses to every steady beat. Not built. |
| Deleting the nodes | They now run only when series or expressions change, and what they do then is match labels, which no program can. Not built. |

What is left of a steady beat at full size is spread evenly: programs 13%, prefetching 12%, reading and encoding 12%, making the series 9%, sealing and sending 7%, changes of series 8%, and recording 5%.
Most of the prefetching is for pages, of which a beat touches perhaps 75. One array for all of an agent's windows would make that about 10.
