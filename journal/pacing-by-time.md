# Pacing puts by the time that a beat has left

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
