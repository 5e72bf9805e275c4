# From a digest to a term's result

## The problem

One of 16 coordinators of a million servers has 260 zones and about 290,000 subjects, and must do a beat in 0.5 s. Nobody had measured that.
`leeway replay --costs` now prints each beat's processor time and allocation for a coordinator's thread. A million does not fit in one replay, but
250,000 servers on four coordinators give each the same number of zones. They have a quarter of the terms, of the others' zones and of the roster's changes.

    ./leeway bench generate w --living --sources 250000 --queries 12500 --seconds 60 --seed 9102
    LEEWAY_JAVA_OPTS='-Xmx20g -XX:+UseParallelGC' ./leeway replay --workload w --costs

At `f769a0e2` its beats 4, 5 and 7 took 1.9 to 2.3 s and 550 to 660 MB. A profile of beat 4 put 816 ms in the stages of this entry:

- Every max and quantile was planned at every beat. Any change of the roster made the planner forget their rules, so it searched out each subject again, through two maps.
- Their homes sent every result to every coordinator that had members, a quantile's with all its bins.
- A partial walked all terms, and searched a zone's subjects again whenever one of its servers had changed.
- Each instant had a new table of keys, and each partial spelt its keys and described all its zones.
- A home was the zone at `key mod count`, so it moved whenever a term gained or lost a zone.

**The floor.** A subject of a gauge is about 50 bytes, and needs one access out of order, to its term. At 100 ns for that, the 290,000 take 30 ms.
The flat prototype of the series takes 0.043 cores for all coordinators at 60,000 servers.

## What was changed, and what each step gained

The times are milliseconds for one coordinator in one beat, from a sampling profiler over 12 beats of one replay each. The machine was busy with other work, and a
replay's agents and relays empty the caches between a coordinator's turns. So the times are high, and differ by up to a half from run to run. "Other" is the rest of the thread.
Steps 1 and 2 do not touch it, so it shows that noise. The megabytes do not depend on the machine.

| `--living`, 60,000 gauges, seed 9104 | folding | partials | results | feedback | plans | other | MB in these stages |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 25 | 15 | 23 | 14 | 42 | 204 | 59 |
| 1. zones are folded as they arrive (`8c70afd7`) | 25 | 15 | 26 | 15 | 43 | 216 | 49 |
| 2. plans and feedback wait for news (`af77a301`) | 16 | 9 | 16 | 7 | 11 | 135 | 26 |
| all steps, and other stages' changes (`62a81a8d`) | 18 | 7 | 12 | 5 | 13 | 104 | 22 |

| `--series --living`, 10,000 servers, seed 9103 | folding | partials | results | feedback | plans | other | MB in these stages |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 19 | 10 | 14 | 18 | 15 | 49 | 38 |
| steps 1 and 2 | 19 | 9 | 12 | 9 | 12 | 49 | 24 |
| 3. keys are spelt once on a link (`18c926da`) | 15 | 6 | 12 | 9 | 13 | 51 | 23 |
| 4. counts in place of searches (`5186b46a`) | 14 | 5 | 11 | 9 | 13 | 45 | 21 |

1. **Folding.** A session keeps its zone's terms (`ZoneTerms`), and follows the roster by its changes. A digest's plain tallies go into running totals (`TermParts`).
   One table of keys serves many beats, and an amendment describes only the zones that changed. **This gained no time that could be measured.** It is kept because neither a first
   digest nor a zone that is taken over now walks all terms, and that walk does not shrink as coordinators are added.
2. **News.** Each term keeps its subjects and their common rule (`TermSubjects`). A max or a quantile is told and planned only when it strays, is probed, or is six beats old.
   Allowing for the noise, plans take 60% less. Feedback fell from 370 to 140 kB a beat and `coordinator_reports` from 3.43 to 3.34%, with as many notices and the same shares off.
   A ranking's result is now cut down only when a plan or a peer needs it, which halved the feedback column of series.
3. **Keys.** Partials of series fell from 830 to 640 kB a beat. With the like change in digests, `coordinator_reports` fell from 4.50 to 4.15%.
   A ranking's ceilings are added to a key when it is next listed, and not to every key for every zone. A quantile's feedback has only the bins around it.
4. **Counts.** The budget of retries no longer finds who a query's members are, and a summary is not looked at while its term surely lacks members.

## Where that leaves it

| | before | after | needed |
| --- | --- | --- | --- |
| 250,000 living gauges on four: the whole thread, in beats 4 to 8 | 1.9 to 2.3 s | 0.96 to 1.2 s | 0.5 s at a million |
| the same: these stages, with the layout and the homes | 816 ms | 642 ms | |
| `kestrel`: these stages | 81 ms | 44 ms | |
| 10,000 living series: these stages | 114 ms | 69 ms | |
| 60,000 living gauges: the work of each of eight coordinators, against four | 60% | 69% | near 50% |

The whole thread's gain is mostly that of other stages. The 642 ms are twenty times the floor. Six times the series' figure is 0.9 cores, without garbage collection,
but a real and overloaded run of 16,000 servers spent about that much already. No one method now takes over 3% of the thread.

Doubling has become worse, since the work that was removed mostly halved. These parts do not: finding every query's home in each roster, the catalog's log, the lists of
undescribed runs, spikes, and completing a result with its missing members at each coordinator that answers it.

## What was not done, and wrong guesses

- **Folding was expected to give the most.** But quantiles, probed terms and terms with a missing member still walk their chains, and those were the costly ones.
- **A lot for every zone** kept homes still, but took 23 ms a beat at 250,000, and grows as terms times zones. The draw now decides a zone's number bit by bit.
- **Partials in the order of the subscription** would save the eight bytes that name a term. All of `kestrel`'s partials are 0.05% of streaming, so that is not worth a second numbering that both ends must keep alike.
- **Planning a part of the sums at each beat** was not built. Most subjects of one server are shared by several sums, whose prices must be set together.
- **Reusing a digest's tallies** would save under 4 of 21 MB, and would risk an instant that reads arrays which a later one has overwritten.
- **A stand-in for the other 15 coordinators** was not built, since plans and probes would have followed made-up results.

## What reallocation saves

[allocation.md](../docs/internals/allocation.md#what-it-saves) has the figures. Those that it had before were 6.13, 1.35 and 1.21% of groups for gauges (seed 7301, `97af575b`), and
8.06, 4.87 and 4.33% for every 24th pool of 60,000 series (seed 7302, `5c55809e`), or 2.85% with bounds four times as loose.
