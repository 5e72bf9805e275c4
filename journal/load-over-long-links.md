# Pacing and shedding over long links

**The run that was 86% usable had lost 14.5% of its queries to the pacer, at one far coordinator.** We had guessed that the coordinators took the network's delay for work. They did not.

## What the run showed

It is [the rehearsal on 23 machines](a-thousand-small-machines.md#a-rehearsal-with-threads-and-regions). Its answers were not kept, so this is from its logs, its threads' times and the coordinators' profiles.

| symptom | trace |
| --- | --- |
| 886 of 6,100 puts were never admitted. | All were of the clients in `apac-east`, which use the coordinator there. From 45 s on, 95 of its samples were in checking a put that had waited for the catalog, and only 7 in the step that submits or refuses it. |
| 86.3% were usable away from faults. | A query that is never admitted counts as unusable. |
| Queries stayed shed. | Shedding is in the profiles for 50 s after the start, for 60 s from the surge, and for 30 s after the cut. The coordinators' own threads were 28 to 58% busy, in means of 20 s. The loads of single beats were not recorded. |
| The cut region's own queries were `zone_silent`. | Of each pair of processes of relays, the first to connect held most active relays. The busy one there took 0.9 s of processor a beat before the cut and 1.3 s in it, on four cores that it shared with its fleet. A zone is dark at 550 ms. That is likely, and not proven. |
| Four faults never settled. | Each came within 25 s of the last, and queries were shed for most of that time. |

## Puts

These are in the charged simulation, with round trips of 160 ms on every link and 320 ms to the catalog. 32 clients put sums of series at one of three coordinators, and wait whole seconds when told to.
Each cell is one run, which repeats exactly, of 12 or 16 beats.

| | 3,500 queries, 36% of headroom: puts a beat | 1,100 queries and dear puts, at 52, 44 and 38% of headroom: late beats |
| --- | --- | --- |
| before | 7, once the first burst was over | 8, 1 and 2 of 16 |
| paced once, and a steady share | 21 | 2, 3 and 4 of 16 |
| and the idle time only for what is done within it | over 12, which the test requires | none of 12, the first two with the capped price below |

The steady share is half of the headroom above 20%. It is a token bucket that holds one beat's worth, and every coordinator debits it for all the puts that it applies.

**Short links pay a little for it.** With 1,000 queries and 180 clients, eight beats admitted 2,851 puts in place of 3,242 at 90% of headroom. At 68% they admitted 877 in place of 893, and no beat was late where four had been.

| option | verdict |
| --- | --- |
| Hold a put until there is time, and do not refuse it. | It would spare the wait of whole seconds, but clients give up on a coordinator that is slow to reply. Not built. |
| Only lower the reserve of 30%. | The puts would still have to meet the idle time twice, and still be applied after it. Not built. |
| Judge whether a put is done in time by the capped price of 5 ms. | A put that cost four times that left 1 of 12 beats late. The whole price admits 9 such puts a beat where the capped one admitted 15. |

## The level

With long links and twice the work that had left 48% of headroom, 8 of 18 beats lost half of their answers, for good. The level had crept up to where answers were late, and was cut only after two late beats in a row at one coordinator.
Noise does the same. This is `ShedLevel` against a model in which a fifth of the load is fixed and the usual load is 0.7, over 200 seeds of 190 beats at twice the work.

| wait for the network, as a share of 1.2 s; noise | late beats, before | after | share of the weight served in time, before | after | beats until all is served once the cause ends, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 0; 0 | 0 | 0 | 0.58 | 0.58 | 1 | 1 |
| 0; 5% | 18% | 1.7% | 0.47 | 0.51 | 1.4 | 2.6 |
| 0; 12% | 30% | 2.9% | 0.39 | 0.43 | 1.4 | 2.8 |
| 0; 20% | 41% | 8.4% | 0.32 | 0.38 | 1.4 | 2.9 |
| 0.12; 0 | 34% | 1.6% | 0.34 | 0.46 | 2 | 3 |
| 0.12; 12% | 49% | 4.5% | 0.26 | 0.36 | 1.4 | 3 |

**The cost is a slower end to a mild overload.** At 1.6 times the work the mean was 3 to 4 beats, but the worst of the 200 seeds took up to 33, against 6 before. The constants were chosen on these seeds.

| option | verdict |
| --- | --- |
| Forget a relapse once the level is a quarter above it, and not a tenth. | A quarter fewer late beats at most, but a mild overload could take 120 beats to end. |
| Forget it as soon as the level is above it. | No end took over 14 beats, but up to three times as many beats were late. |
| Let the level rise although the work after the answers fills the beat. | In a replay with long links, 12 of 1,810 queries stayed shed for five beats after a surge, while answers took half of their time. But `OverloadTest` then overshot, and lost two whole beats. Undone. |
| Count the network's delay as load, so that late answers are shed for sooner. | We expected loads at which answers are late for good and nothing is shed. With round trips of 160 to 300 ms, none was late with over 12% of headroom. Not built. |

## What is left

[The rehearsal was run again](a-thousand-small-machines.md#the-same-rehearsal-with-puts-and-relays-mended) with both mends.

- **A short burst is shed for after it has ended.** In a replay of 5,000 servers over `planet`'s links, with the coordinators slowed to 40% busy, a kill and a surge each made three or four beats late. The cut came at the fourth,
  and over 1% of the queries stayed shed for five to eight beats more. So such faults take 15 s or more to settle, and not 4.
- **Three coordinators cannot carry what kept four 80% busy.** [Shedding did act in that run](a-million-with-threads.md), but a fault settles only when 99% of the queries are served. The guide asks four for 35% of headroom.
- **Alerts in an overload are still not shown to be 99% usable.** [Below](#on-real-processes) is the one run.

## On real processes

These ran on four cores of a crowded machine. They could not play `planet`: 800 servers left no headroom with 30 queries. That run had no offence, with clients on both sides of a cut, and the region's four admitted queries were usable at every beat of it.

    testing/tools/throttled-run.py --record run --series --living --sources 1000 --queries 3000 --seconds 30 --warmup 235 --seed 9404 \
      --coordinators 3 --catalog-members 1 --after 100 --phases 1:10,.22:20,.11:50,.07:56,.4:18

| share of the time, second half of each phase | with both mends: queries usable; alerts | at `fb4b3ceaa` |
| --- | --- | --- |
| queries admitted, of 3,600, once throttling had begun | all | 2,334 |
| 0.22 | 76%; 93.5% | 59%; 98.8% |
| 0.11 | 24%; 99.0% | 59%; 98.5% |
| 0.07 | 12%; 50% | 22%; 98.3% |
| 0.4, for 18 s with the surge | 44%; 50% | 70%; 77% |

**The two cannot be compared.** The older build started more slowly, and so was measured on 177 alerts and 1,410 queries, against 747 and 3,115. At 0.07 the larger set of alerts did not fit by itself, and was shed too.
Neither run was back at 99% when it ended. Both failed the bench for puts that were never acknowledged, 14 and 1,060. The older one also lagged, and had one offence of `members`, which was not traced.
