# The coordinator's own thread

**The workers were idle because of a bad guess at a digest's size, and not for lack of work.** That is mended, more of a beat is shared, the evaluators are level,
and the collector takes less. The aims were missed: the thread went from 757 ms a beat to about 580, not to 250, and allocation has hardly fallen. What is left is [dozens of small pieces](#what-stands-in-the-way).

## The problem

With [threads](threads.md), at 60,000 living servers of series, a coordinator's own thread took 757 ms of each 1.8 s, and its seven workers 20 ms each.
The four evaluators took 218, 144, 124 and 112 ms, and every answer waits for one of them. These are the shares of the thread's 7,300 samples over 85 s, on four coordinators at `054a8f947`:

| work | share | ms after the beat |
| --- | --- | --- |
| applying digests | 28% | 50 to 400 |
| folding them | 8% | the same |
| summarising, and encoding partials | 12% | 300 to 550 |
| peers' partials, and feedback | 11% | 350 to 800 |
| plans | 16% | 600 to 1,200 |
| following the roster, and homes | 12% | at 0, and at 850 |
| the log, staffing and the rest | 13% | |

No line of code had over 2.6%. The largest are first reads of objects, which a beat meets once and never in the cache.

## What was changed

Each gain is the piece's share of the thread before, less its share after, unless it says otherwise. A share of 1% was about 7 ms at first, and 6 at the end.
The changes were measured a few at a time, with one run each.

| change | gain |
| --- | --- |
| A beat's digests wait for each other, for up to 40 ms, while the partial waits for other zones anyway. | nothing, until the next row |
| A digest's work is judged by its own subjects and bytes. | 24% to 10%; the workers took 73% of the digests' samples |
| Partials are encoded for all peers and evaluators side by side. | 4.4% to 2.6% |
| Plans are encoded by the task that draws them up (`EncodedFrame`). | 2.6% to 1.1% |
| Allowances are found on the workers. | little: 3.0% to 2.9%, since preparing them stays on the thread |
| A beat no longer turns to the *next* roster in the moment before its round opens. Every selector had followed two rosters a beat. | homes, 3.7% to 2.4% |
| A zone's changed terms are found once, for its layout and its evidence, and are renewed in place. | 3.1% to 1.6% |
| A roster hands on its zones with maintenance. Each entry of the log had searched them all. | 1.9% to none; 14% with 240,000 servers of gauges |
| Lots follow only the queries that change, and are weighed only when their memory has moved by 1%. | 2.8% to 1.4% |
| A query whose groups are the same in every roster is skipped. | 2.8% to 1.6% |
| A few ranges of missing members are added to a term's keys without looking those up. | none that could be measured |
| The queries that pick from a shared term have a fifth evaluator. | the busiest evaluator, 218 ms to 145, 171, 141 and 193 on the four |
| Evaluators resolve the next roster's members before its beat. | moves 2 to 4% of their work off the answers' path |
| The catalog's position is saved at most ten times a second. It had been saved, durably, whenever an entry had come since the last save. | that thread, 75 ms to 18 |
| G1 does not refine between pauses. | 110 ms of refining, below |

Replays of 1,500 servers and 1,200 queries with no workers gave the very same figures, down to the count of each kind of message, before and after the first batch of these and the last but one.

### The collector

One run at full size gave each coordinator other settings, with fixed heaps of 8 GB. The machines differed, so only the collector's own columns can be compared.

| | refining, ms a beat | pauses' threads, ms a beat | paused, ms a minute | all threads, ms a beat |
| --- | --- | --- | --- | --- |
| as before | 110 | 86 | 476 | 2,381 |
| `MaxTenuringThreshold=1` | 115 | 85 | 422 | 2,382 |
| **no refinement** | 0 | 55 | 313 | 2,044 |
| both | 0 | 58 | 277 | 1,945 |

We had expected longer pauses without refinement, since they must scan the changed cards. But a beat changes the same objects again and again, and each is now scanned once.
The options are gone from later JDKs, so `leeway` gives them only to 17. They were not tried with a small heap.

**The bench's heap was too small.** It is meant to be four times what is live, which its formula put at 0.95 GB. The collector's log shows 0.9 GB before the first step, and about 1.5 GB after it.
The formula now counts the evaluators' rosters and the zones' series, and gives 6 GB. With 3.8 GB a coordinator collected for 0.33 to 0.41 cores, and with 8 GB on another machine for 0.14.
The heap is still [not fixed](patches/fixed-heap.diff), since no run has shown what that gains by itself.

## Wrong guesses

- **That digests were not shared because they come one at a time.** They do, so they were made to wait, and the next run at full size had barely moved: 606 to 706 ms, with 11 to 31% of the digests' samples on workers.
  A log of each batch then showed the cause. A zone expected its next first digest to be like its last, and the last was mostly that of a retry between beats, a tenth as large. No simulated test could show it, since there every task is worth a helper.
- **That full inlining would pay now that the beat is long.** Two replays of 8,000 servers ran side by side, and 17 beats were added up. With the JVM's own limits the thread took 7% more, the evaluators 7% more, and both allocated the same.
- **That a few places make most of the garbage.** The largest, a zone's tallies, is 4.4% of 480 MB a beat, and the next is 1.2%. So no pool of arrays was built.
- **That a few structures make most of the heap.** A walk of one coordinator of a replay of 15,000 servers found 403 MB in 8 million objects. The largest field held 22 MB, and the evaluators 165 MB together.
- **That keys should be interned.** Comparing their texts is about 1% of the thread. Most of a search's time is fetching the key at all.
- **That recordings can be joined with `cat`.** Their numbers for threads and stacks collide, and the first profile put evaluators' work on the coordinator.

## What stands in the way

The last run had all of these changes. The times are ms of CPU in a beat, under the profiler. Its machines differed by a factor of 1.8 in a loop over memory, and were not those of the first run.

| | own thread | workers together | evaluators together | busiest evaluator |
| --- | --- | --- | --- | --- |
| before | 757 | 142 | 687 | 218 |
| after, each coordinator | 442, 607, 697, 583 | 254, 370, 329, 299 | 492, 687, 796, 641 | 116, 196, 197, 161 |

Of the thread's samples, plans are now 20%, summarising and publishing 16%, the roster and homes 12%, digests 10%, folding 9%, peers' frames 8% and feedback 8%. No line has over 1.5%.

**Eight cores carry an estimated 2.5 times the load of one, not five.** One thread would take about 1,450 ms: the sum of the columns above, less the 15% that evaluators repeat. That was not run on one core.
Five times needs every thread under 290 ms. Sharing more loops among the workers cannot give that, since each piece that is left is small and writes to shared state.
It would take a second thread for plans, feedback and following the roster, which are about 40% and which no answer waits for, and folding on the workers. That leaves about 300 ms.

**Gauges gain little from any of this.** `time-beats` plays one of 16 coordinators of a million servers with 50,000 queries. On a crowded machine its beats 8 to 15 took 1,134 ms on one thread, and would take 962 with seven workers.
Of the samples outside tasks, answers were 29%, estimates and notices 13%, the roster and homes 12%, folding 10%, plans 7%, peers' partials 6%, and the rig about 10%.

| option for gauges | why not |
| --- | --- |
| Give their queries to evaluators. | It moves at most 29%. Each evaluator would repeat 8% for the log and the roster, and hold 600 MB. Estimates and notices also need each result beside the plans. |
| Share their answers among the workers. | Only merging, which is 3%, writes no shared cache. |
| Leaves. | Digests, folds, plans and moves are about half of the work, so four leaves and three evaluators would give an estimated three to four times. Each would hold the roster, unless that can first be shared between threads. |

So a million servers need a roster that is never written once it is published, with its indexes and censuses. Both evaluators and leaves would then cost no copy. That was not begun.

## Commands

    ./leeway bench generate s --series --living --sources 1500 --queries 1200 --seconds 79 --seed 44013
    ./leeway replay --workload s --coordinators 3 --evaluators 5 --workers 7 --costs
    ./leeway bench generate m --living --sources 1000000 --queries 50000 --seconds 60 --shard 0/15 --seed 51003
    ./leeway time-beats --workload m --workers 7

The runs at full size were those of [where the time goes](where-the-time-goes.md), on 17 machines.
