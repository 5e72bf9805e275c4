# Pacing puts by the time that a beat has left

[Load over long links](load-over-long-links.md) has since given puts a second way in, and changed where the level settles.

## The problem

On crowded hosts, [a large cluster went round a cycle](sixty-thousand-with-threads.md#a-fixed-heap-on-crowded-hosts): shedding ended, waiting puts were admitted, and most queries were shed again.
Five cores show the same, every 10 to 15 s:

    ./leeway bench --series --living --sources 5000 --queries 4000 --coordinators 3 --catalog-members 1 --seconds 100 --warmup 90 --seed 7704

That load fits. Whenever the puts paused, the same queries left 50 to 70% of headroom.

## What a put costs

We gave a calm cluster of 2,000 servers and 2,024 queries 400 more at once, and read each thread's time at each beat. These are milliseconds, summed over three coordinators, in one run.

| | before | the two beats of the puts | the beat after | 30 s later, when windows had filled |
| --- | --- | --- | --- | --- |
| coordinators' own threads | 343 | 1,106, 1,011 | 411 | 330 to 400 |
| evaluators | 242 | 683, 726 | 355 | 240 to 300 |
| relays | 293 | 435, 505 | 343 | about 300 |
| agents | 422 | 503, 675 | 574 | about 420 |

So a put takes each coordinator's own thread 1.2 ms, and a standing query 0.06 ms a beat. A replay of the same workload gives a ratio of 13.
The pacer allowed half of the spare headroom at the price of a standing query. At 40% of headroom that was a fifth more queries, which is over two whole beats of work.
Each token could also put 32 at each coordinator at every beat, with no headroom at all.

**Two guesses were wrong.** A put's cost does not come when its window fills, since most new queries share expressions that agents already evaluate. And relays and agents feel a burst far less than coordinators do.

## The options

| option | verdict |
| --- | --- |
| Multiply the price by twenty. | The ratio differs with the query, the machine and what has been compiled. |
| A count for each beat, which grows and shrinks with the headroom. | It learns a beat late, and starts slowly even on an idle cluster. Not built. |
| **Admit while this beat's busy time is within an allowance** (`SpareTime`). | Chosen. Every coordinator applies every put, so its own clock shows within the beat what all are admitting. |

Until a beat's answers are out, puts get only the headroom above 30%. So a flood is served in the second half of each beat, which is otherwise idle.
The prediction of memory has left the pacer. As the standing queries grow, the time for puts shrinks by itself.

**The first 1,000 puts were exempt,** as before, and on a crowded machine a new cluster went round the cycle for 70 s until it had that many. So the exemption now lapses for 60 beats whenever anything is shed.

## Enrolments

A wave of new servers waits for the same spare time (`EnrolmentPacer`). In the charged simulation, 960 servers that came at once left no answer in time for a beat, and now leave all (`OverloadTest`). Two versions failed first:

- Letting every batch of up to ten pass paced nothing, since a wave begins as a trickle in each zone. Such batches now share 40 servers a beat.
- A predicted price for the servers on their way was four times too low. The next zone now waits until the last has been applied, which needs no price.

## The level

These are beats of one charged replay before [bug 3941](bugs/bug-3941-a-little-lateness-shed-half.md) was mended, during a surge.

| beat | 101 | 102 | 103 | 104 | 105 | 107 | 109 | 111 | 113 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| answers in time | 95% | 68% | 84% | 87% | 100% | 100% | 100% | 94% | 100% |
| measured load | 0.79 | 1.84 | 1.65 | 1.63 | 0.68 | 0.71 | 0.65 | 0.78 | 0.63 |
| share of the weight that was served | all | all | all | all | 0.49 | 0.59 | 0.69 | 0.87 | 0.99 |

So a sixth of the answers, late by a fraction of a beat, cost half of the weight. The load was then nearly the same at every level, and each rise was small.

**A wrong guess.** After a relay's pause, evaluators work three to four times as long. We took that for answers being drafted again at each late partial, and counted the drafts.
The dearest beat had 3,178, against 3,440 when calm. It is each draft that is dearer after a gap, and that is not mended.

## What is left when queries are shed

With seven queries in ten shed, a coordinator's own thread still worked for 80% as long. With nearly all shed, a third of its time went on shedding itself: the order was worked out two or three times a beat,
every query was asked whether it was watched, and the shed ones were gone through for their tokens. The order is now made at most once a beat, and only at every eighth if nothing changes. The gain was not measured by itself.
The rest is spread over homes, counts of answers, the roster and the alerts' snapshot, all of which look at every query.

Two more rules came from the throttled runs:

- **Every coordinator limits a rise.** Only those that had made a cut did, so the one with least load could raise the level from 0.23 to 0.62 in a beat, and the others were then late.
- **While the cluster sheds, a silent peer may only be busy,** whatever headroom it last reported. One had been evicted during a collection of 0.6 s.

## On real processes

All runs were on five cores of a machine whose speed varied twofold with its other work, so runs cannot be compared closely. `testing/tools/throttled-run.py` stops the coordinators for part of every 20 ms, and the bench judges every answer.
Every throttled run failed the bench for the lag of its replay.

**The pacer alone did not show a gain.** With 3,000 servers and 6,000 queries, one run with it was 98.4% usable and left 10 puts unacknowledged, and one without was 99.5%. After 50 s, the first was shedding at 1 of 18 looks, and the second at 2.
The simulation shows the cycle plainly without it: 3, 2, 600, 719, 1,563, 1 and 0 usable answers at successive beats. The full size has not been run on a crowded host with it.

| run | first | second | third |
| --- | --- | --- | --- |
| had, besides the pacer | the new level | the order at every eighth beat | all, and the held-back drafts below |
| servers, queries, coordinators | 2,000, 4,800, 4 | 2,000, 4,000, 4 | 1,000, 3,600, 3 |
| the share of the time that just fitted | 0.35 | over 0.35 | 0.22 |
| at about three times the load: usable, and of alerts | 24%, 93% | not known | 50%, 90% |
| back at the load that just fitted, 99% usable after | 14 s and 18 s | not tried | not tried |
| back at half of that load | not tried | not tried | 6.4 s and 7.8 s |
| evictions of a living coordinator | 0 | 1 | 0 |
| offences | 0 | 1,804 | 0 |

The second had the profiler on, and its puts had not all been admitted when the throttling began. Its offences were of the kind `reported`. Those that were read were at the beat of the eviction, and named a server that had been retired two minutes before.
That fits [bug 3702](bugs/bug-3700-a-silent-zone-kept-a-server-that-had-left.md#bug-3702), whose mend it lacked. Later runs showed such offences with the same build, and none with the mend.

**Alerts miss their 99%.** The level settles near the limit, where many beats are late, and an alert needs the same partials as every other query. Giving alerts a partial of their own, ahead of the rest, is the next thing to try.

**Two tokens' costly queries** were put again [as before](shedding.md#on-real-processes), with 2,000 servers and one core for each of three coordinators. A third token's four small queries were 96.3% usable beside 1,314 costly ones,
and 97.2% beside 1,956, against a target of 99%. The rest of the time they had expired. The earlier run had 100% and 98.6%, on seven cores. None of 2,131 intervals was wrong.

**A coordinator's death at 70% load misses its 4 s.** In the first run one of four was killed in the surge. The rest shed up to a third of the queries, and served them all again after about 16 s.
Three then have 93% of load for good, and new sessions, new subscriptions and the clients' handshakes come on top.

**A cold start misses its 20 s on five cores.** With 6,000 servers of gauges and 500 queries (`--cold-start`, seed 9405), all were bounded after 31.7 s, and the run passed. The processes took 19 s to start, the fleet 1 s more to enrol, and the puts 11 s. Nothing was shed at any look.
With series, the beats at which windows first fill cost two and a half times a calm one, and are late for just long enough to cause a cut. That is not mended, and only the climb after it is faster.

## Late zones

In a run of 60,000 servers that was 98.6% usable, the worst 9 s began when one machine of relays was slow. Its digests came after 500 to 900 ms, so its zones were dark at 550 ms, and most queries were answered
`zone_silent` two or three times before their usable answer. The evaluators worked four times as long. Other bursts of that reason, in earlier runs, were full collections of 0.2 to 1.5 s in the bench's processes of relays.

We tried holding back the drafts that late evidence would improve but not make usable, for three times as long as drafting had taken. In the charged simulation, with five zones that came 80 ms apart, it gave 2,218 answers in place of 3,214.
But the coordinators were 45% busy in place of 48%, and the usable answer came at the same moment. It is kept as [a patch](patches/held-redrafts.diff).

## An hour of churn

300 living servers of series had 120 queries, and one more was put and one deleted at each beat, for 62 minutes. That was before any change here. These are megabytes of live heap after a full collection.

| minute | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| a coordinator | 33.0 | 37.0 | 39.0 | 40.2 | 42.4 | 44.0 |
| the catalog | 16.9 | 16.7 | 16.8 | 16.7 | 16.7 | 16.9 |
| the busier process of relays | 29.0 | 31.2 | 31.9 | 32.6 | 31.4 | 33.5 |
| the agents | 161 | 219 | 222 | 220 | 218 | 222 |

The coordinators did not level off. Of their 11 MB, 9 were [bug 3942](bugs/bug-3942-sealed-tables-kept-their-buffers.md). Another was the index of the history's open logs, which ends when they are sealed,
and 0.5 were the catalog's outcomes and turns of writing, which have limits. The hour was not run again after the mend.
