# Shedding whole queries in an overload

[Pacing by time](pacing-by-time.md) has since replaced the rule for puts, and changed how the load is measured and how the level rises.

## The problem

Overload was a cliff. Once the simulation charged for work, three coordinators with 2,005 queries showed it in seconds. The table gives
the answers that were usable in time at each of seven beats, before any mending (`LoadedCluster`, one run, which repeats exactly):

| one step takes | busiest coordinator | usable in time |
| --- | --- | --- |
| 100 µs | 28 to 39% busy | all |
| 200 µs | 53 to 75% | all |
| 250 µs | 67 to 97% | 1,084 to 2,005 |
| 300 µs | 80 to 100% | 0 to 597, and mostly 2 |

So half as much work again as fits left nothing.

## The charged simulation

A prototype charged each phase's real processor time, so no two runs were alike. The simulation now counts instead: a call of
`Progress.onStep`, or 100 bytes on a link, costs a fixed time on its host, and events queue as they do on an event loop. That needed no new
counter in the product. Its weakness is that a loop with no such call is free, which hid the worst fault below.

Its first run found [bug 3140](bugs/bug-3140-answer-given-after-it-expired.md). It also had a fault of its own: a segment that waited for TCP's
window could leave before its busy host had written it, so clocks seemed to disagree and a coordinator was evicted.

## The decisions

| question | options | choice |
| --- | --- | --- |
| What is headroom? | The idle share of a beat, with a cut at 75% busy, was the plan. But answers were late from 67% busy, since they have 1.2 s of the 1.8. | The lesser of that share, and the share of the 1.2 s that is left when nine answers in ten have been given. |
| When is the level cut? | By load alone, a flood of puts or a cold JVM would shed while every answer is in time. By lateness alone, a silent zone would. | Both, for three beats in a row. |
| What is the level? | A share of the queries lets each new query add load. | A total cost. Queries that are put beyond it are shed at once, and deletions make room at once. |
| What is a query's cost? | Measured steps differ between coordinators, and predicted steps are zero for ordinary queries. | Predicted memory, which all agree on. |
| Who knows what is watched? | If each coordinator went by its own clients, it would not summarise what another's watch. | Each tells the others, and only while time is short. |
| How does the level rise? | 3% a beat below 60% busy would take 37 beats from a third, and would never return to a load that fits at 70%. | In proportion to the headroom, up to threefold a beat, and by 3% while answers are in time. |
| How is a put refused? | 429 is the usual status, but existing clients take any 4xx as final. | 503 with `Retry-After`. |

The first rule for puts refused 225 of 300 in a new cluster on crowded cores, whose load had nothing to do with queries. So the first 1,000
are not paced. Enrolments are not paced at all. A server that waits to enrol is a missing member of its queries, which makes answers dearer,
and claims already wait for the log. That is reasoning, and was not measured.

A refusal must be cheap too. At first a put was rehearsed and priced before it was refused. In the simulation, 1,000 clients that retried every
0.7 s then left no usable answer at all. A token that has been told to wait is now refused before any search, and the alerts stay in time.

## What each part gains

These are answers usable in time, as a mean of the 11th to the 20th beat after the slowdown, in the simulation of `OverloadTest`. All 2,005 fit
at 200 µs a step.

| slowdown | without shedding | with it | of what would fit in proportion | beats until all 200 alerts are back |
| --- | --- | --- | --- | --- |
| 1.5 | 445 | 1,539 | 115% | 0 |
| 2 | not run | 1,164 | 116% | 3 |
| 3 | 0 | 671 | 100% | 4 |
| 4 | not run | 379 | 76% | 6 |

| at a slowdown of 3, with all but | usable |
| --- | --- |
| skipping the summaries of shed terms | 0 |
| dropping old beats | 655, and a beat later |
| making plans wait | 685 |

So skipping summaries is what matters, and making plans wait costs 2% in this workload. At a slowdown of 6 one poll lasts over 3 s, two
coordinators are evicted, and the cost of the shed queries' digests and answers leaves time for only about 40 queries.

## A busy coordinator is not dead

With one coordinator three times as slow as the others, it was evicted twice. A read of the catalog was asked for at the start of a poll, sent
at its end, and timed out in between. A read's time now runs from when it is sent until the last poll, and nobody is evicted. On real
processes the catalog's client starved too, so a coordinator without headroom also keeps its zones for 30 s while the cluster sheds.

A pause of 20 s once counted as the first of the three late beats, and catching up made the other two. A pause of over 3 s in a coordinator
that was keeping up now excuses three beats.

## On real processes

Each is one run, on seven cores of a machine that was otherwise overloaded, with security on. No interval was wrong, of 2,196 and 2,771 judged.

**Two tokens put costly queries for 45 s each,** beside a third token's four small ones. There were 2,000 servers, and three coordinators with
one core each. The small queries were 100% usable beside 1,296 costly ones, and 98.6% beside 1,940, of which 1,116 were shed. Nobody was evicted.
With 1,000 servers, and the relays, the catalog, the agents and the clients all on one core, they were 0% usable. That core was saturated, and
shedding does nothing for it.

**Four coordinators with one core each were stopped for part of every 100 ms.** They had 1,000 servers and 9,112 watched queries. With half of
the time all answers were usable, and after one coordinator was killed 99% were usable again within 2.7 s. With a third the cluster
**collapsed**, though it shed all but 32 queries. A profile showed why: 55% of the coordinator's samples were in working out the order of
shedding, two or three times a beat, mostly to print and hash each term. The simulation charges nothing for that loop. The key is now kept,
and the order is found once a beat. The compilers also took three times as much processor time as the coordinator's own thread.

With that mended, and the rule for keeping zones, the same cluster ran again. The two changes were not measured apart. Each share lasted 40 s,
and the figures are of its second half. Nobody was evicted, and none of 2,047 intervals was wrong.

| share of a core | ordinary queries usable | alerts, and a controller's queries | at the worst 3 s |
| --- | --- | --- | --- |
| 100% | 100% | 100% | 100% |
| 33%, which just fits | 100% | 100% | 100% |
| 25% | 86.6% | 100% | 30% |
| 17% | 59.0% | 100% | 30% |

With the whole core again, 99% were usable within 3.5 s. A cut by a saturated coordinator goes far deeper than it needs to, which the last
column shows. A third of the time that fits was not run after the mending.

## A start that overloads the cluster is slow to end

[The next section](#what-mended-it) says what mended this. With 60,000 servers, thousands of queries that were put at once were cut to about 300, and the level took over two minutes
to climb back. A charged replay shows the same in about a minute of real time:

    ./leeway bench generate w --series --living --sources 2000 --queries 1200 --seconds 130 --seed 7702
    ./leeway replay --workload w --coordinators 4    # with processor().setStepUs(...) added to the simulation's CoordinatorHost

At 50 µs a step nothing is shed, and a calm beat needs about 0.2 of the time for answers. So 170 µs should need about 0.7, and fit. But the
first beats, and the one at which windows fill, cost two to three times as much. Up to 1,000 of 1,440 queries were then shed, and 227 still
were 60 beats later. In the runs below a shed query's answer was free, and each is one run:

| at 200 µs a step | usable |
| --- | --- |
| no shedding | 0% |
| shedding as it is | 64.9% |
| plans do not wait | 63.2% |
| shed queries are suspended | 2.5%, since beats at which they resume need up to 11 times the time that there is |
| shedding is switched off at the 31st beat | 8.5% |

So a faster climb is no cure: releasing the last 440 queries at once doubled the load, and the cluster collapsed. The likely cause is that a
term which is shed before it has been planned keeps exact filters, and so is dear both while it is shed and when it resumes. That was not
measured by itself. The next thing to try is a rule under which a relay reports nothing of a shed term, and a climb that allows for the cost of resuming.

## What mended it

There were five causes. The guess about exact filters was only one of them, and not the largest.

| cause | mend |
| --- | --- |
| A relay went on reporting a shed term, and exactly if that had not been planned. | A subject whose terms are all shed is paused. The relay still works it out, so last reports and checks of ranges go on, but leaves it out of its digests. If a plan resumes it after a beat's digest, another digest follows. |
| A query weighed the memory that it would need alone. By that arithmetic, 1,000 alerts on one shared term had about two thirds of the weight at full size, and they take about a tenth of the time. A cut stops at the alerts, so nearly any cut shed every other query. | A weight is predicted work: 8 for each group and 1 for each of its zones, times 2 for a histogram and 16 for other keys, and nothing for the zones of a shared term. The factors are rough readings of one profile. |
| A saturated coordinator always kept 0.4, and a peer could cut again at the next beat. | It keeps the share that it answered in time, if that is more, and counts its late beats afresh after a peer's cut. |
| The answers that say `overloaded` were given while partials were awaited, ahead of those that were served. | They wait until evidence is due. In one case of `OverloadTest`, the level at the last beat rose from 0.16 to 0.32. |
| Plans waited while time was short, which kept new terms exact. | They never wait for that, and instead [stand still](cheaper-zones.md#why-turns-go-by-question) while a beat is open. |

`leeway replay --slowdown X` charges each coordinator X times its thread's real time, so no loop is free. These runs had two coordinators, and
`--series --living --sources 3000 --queries 2000 --seconds 70`. Each pair ran side by side on a crowded machine. The later build has [cheaper beats](cheaper-zones.md) too, and lacks the mend of the fourth cause.

| slowdown, seed | usable before | after | most of the 2,400 shed, before | after | beats at which all but the alerts were shed, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 7.5, 60311 | 80.6% | 98.8% | 1,667 | 316 | 3 | 0 |
| 9, 60311 | 65.7% | 89.0% | 1,668 | 590 | 6 | 0 |
| 12, 60311 | 46.1% | 70.3% | 1,938 | 1,667 | 12 | 4 |
| 12, 50177 | 57.0% | 81.5% | 1,668 | 1,667 | 5 | 1 |

At a slowdown of 7.5 the later build shed for 13 beats, around those at which windows filled, and then served everything.
With 5,000 servers and a slowdown of 8, in separate runs, pausing gave 57% usable. Dividing each input's memory among its users gave 65%, since
a histogram's groups then weighed as much as a ranking's. Predicted work, with the shallower cut, gave 79%.

The judge found breaches of the lease in three of these runs, in which an answer stood 3 s into a silence. A replay's clients did not withdraw an expired answer that had no single range, and now do. The 13 of the last row's
earlier build had that mend. A withdrawal is probably also missed when one long turn spans the expiry and gives the next answer, but that was not traced.

**Still open.** Resuming a term that has never been planned costs more than its weight, and nothing allows for that. A put's cost comes when its window fills, which `PutPacer` does not foresee. A token's puts are refused while any of its queries is shed.

## The catalog's outcomes

A soak saw `Outcome` objects grow and found no limit. There is one: the catalog keeps the last 100,000, without their texts, and `WriteOrderTest` passes it.
