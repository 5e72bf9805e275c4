# Taking over a dead coordinator's zones

The target: when one of four coordinators is killed in a surge, answers are 99% usable within 4 s. With 240,000 servers of gauges the cluster had never settled, and with 60,000 of series it shed for 15 s or more.

**The limit.** Three survivors must each do 4/3 of the work, and once apply a whole digest of each zone that they gain. Anything beyond that is waste.

**How it was measured.** `leeway replay --costs`, with a `kill_coordinator` line in the workload's `faults.jsonl`. Each figure is one run, on four cores of a crowded machine, so allocation is a steadier guide than time. No change has been measured by itself at full size.

## A dead peer cost every poll

In `--sources 24000 --queries 4000 --seconds 100 --seed 6951`, each survivor worked twice as long as before, at every beat until the fourth came back. [Every poll went through every zone](bugs/bug-6951-every-poll-went-through-every-zone.md).
That was 30% of a survivor's time there, and 19% of its own thread in a real run of 60,000 servers of series. It grows with zones times polls, so it is the likeliest reason why 240,000 never settled.

| gauges, for one coordinator and beat | before the kill | while one is down |
| --- | --- | --- |
| before, with 24,000 servers | 108 ms, 14 MB | 226 ms, 45 MB |
| after, with `--living --sources 30000 --queries 2500` | 111 ms, 15 MB | 137 ms, 20 MB |

We had expected the adoption to be the trouble. It lasts one beat.

## A zone borrows its filters

A zone came with exact cells, and the new owner then planned every sum at three beats in a row, each twelve times the usual work. Every home also told its peers of every term again, since the term's contributors had changed.

Now a new subject gets the rule that its term has in the owner's other zones. A sum's subject also borrows 70% of the slack of one of a like size, and a little of its noise. The dead coordinator's share of each budget is free, so that fits.
Only a term that has nothing to lend is planned out of turn, and only a peer that has not been told of a term is told at once.

| 6,000 living servers of series and 6,000 queries, killed in the surge | beat before | the kill's | next | next | next |
| --- | --- | --- | --- | --- | --- |
| MB allocated by a coordinator, before | 57 | 262 | 164 | 166 | 73 |
| after | 54 | 177 | 102 | 77 | 67 |
| kB of digests, before | 728 | 1,521 | 649 | 636 | 669 |
| after | 715 | 1,234 | 669 | 679 | 688 |

The two changes were not measured apart. With all of this and other speed-ups of the same day, the series' replay was 99.96% usable and had no offence. With gauges, the beat after the kill had 79 kB of digests in place of 112, and the kill's beat 40 kB of feedback in place of 98.

## The level

In a cold start at full size, answers were in time from 22 s on, and queries were shed until 49 s. Answers took 0.55 to 0.7 s whether 300 queries were served or 5,900, yet each rise supposed that all work is in proportion to the level.

`ShedLevel` now compares the loads at two levels, and leaps to where their line meets the target. This is a model of it, over 300 seeds that were not used to choose its constants. It has the rule for relapses below too. A burst triples the work, and a query costs more at the beat at which it resumes.

| share of the load that is fixed; calm load; noise | case | before | after |
| --- | --- | --- | --- |
| 0.85; 0.78; 10% | beats until all is served after a burst of ten: median, ninth decile | 14, 21 | 7, 11 |
| 0.85; 0.7; 15% | the same | 8, 12 | 6, 9 |
| 0.8; 0.55; 12% | the same after a burst of four | 2, 2 | 2, 3 |
| 0.2; 0.7; 12% | late beats while the work stays doubled | 2.8% | 4.4% |
| 0.5; 0.6; 12% | the same | 2.6% | 5.6% |

So it helps only a cluster with little headroom, and **it costs a lasting overload a few late beats** for each leap that fails. Those are 200 beats apart. The model's two shares move together, so it does not show the first version's fault:
that compared only the greater share, a backlog hid the growth of the other, and `OverloadTest` leapt to everything.

Two kinds of answer no longer count as late. Those that are `warming_up` had a new cluster shed, and so refuse puts, for 10 s before it had any data. And a query that has just been taken on is answered for the beat before too. Neither gain was measured.

### A kill at full size

Coordinators now log the load of every beat that is late or has queries shed. A run of 60,000 servers of series on 17 slow machines had the changes above, and others of the same day. With the old code, much had been shed before the kill, and most after it.
Now nothing was shed before it. The kill's beat and the next two were late, at 77, 48 and 66% in time on the slowest survivor, so 109 of 6,090 queries were shed.

**That still missed the 4 s, and did not end.** The slowest survivor's answers took 76 to 107% of their time whatever the level. About every fifth beat had 11 to 24% of them late, each such relapse took a step back, and 354 were shed after 35 s.
So a takeover now excuses two beats, and a relapse needs a quarter of the answers to be late. Those two rules came from this log, and have not been tried at full size. A true overload after a death is shed two beats later.

## The cold start

The 33 puts that were lost were [a fault of the clients](bugs/bug-6950-a-last-retry-hid-the-wait.md). At a million servers, [unpaced puts](bugs/bug-6952-unpaced-puts-stalled-a-million.md) stalled the coordinators, and nearly every zone was adopted once while starved relays' dials timed out.
We had a cluster without queries wait eight beats before it heeded such a complaint. `ScenariosTest` requires the adoption within four, and no run had shown a gain, so that is only [a patch](patches/patience-before-the-first-query.diff).

**Compiling was a wrong guess.** In the first step's ten seconds, the profile had 5% of the coordinators' working threads in the interpreter and 22% in the first compiler's code. Perfect compiling would save about a fifth, so the JVM's options are unchanged.
The 0% of headroom before the first query is real: a thousand links' handshakes and the loading of classes fill the thread.

## Planning less often does not pay

Turns at every 36th beat and reviews at every 12th, in place of 12 and 6, were tried with `--series --living --sources 2500 --queries 1000 --seconds 240 --seed 6952`, side by side. The planner took 29% less time, but digests were 21% larger, and a coordinator's beat took 44 ms against 43.
Prices save few reports, but keys' weights, rankings' ceilings and overbooking must follow the data. Neither run was judged, for lack of memory.

## What stands in the way

- The beat of the kill still builds each new zone's layout on the coordinator's own thread, which took about 0.25 s at full size.
- A coordinator that comes back reads the catalog, and asks for its alerts' replays, in one or two beats.
- With only alerts served, the own thread of a full-size run on slow machines was still a third to a half busy. Shedding cannot help with that part.
- The cold start of gauges was not run again.
