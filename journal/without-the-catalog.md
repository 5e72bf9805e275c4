# Answers and pages without the catalog

## The problem

Every beat needed a write to the catalog's majority, to prove that its coordinator knew the latest queries and roster. So the loss of two small
processes left every answer open and every new alert unpaged, though all the evidence still arrived.

## The options

| proof that a copy is current | what it needs | why, or why not |
| --- | --- | --- |
| a write after the beat | the catalog's majority | It stays. It needs no other coordinator. |
| every listed coordinator says how far it has read | all coordinators | **Added.** Only coordinators acknowledge, so it needs no clock and slows no write. |
| acknowledgements wait for a lease that a coordinator holds | clocks, and slower writes | It would outlast the loss of a coordinator too. It is not built. |

Both proofs run at every beat and the first to arrive counts, so an outage starts with no gap. [The argument](../docs/internals/soundness.md#the-argument) has the rules (9a, 9b), and
[the manual](../docs/operating.md#without-the-catalog) what an operator sees.

## What else needed the catalog

- **A roster that is proposed but not settled** would have stopped answers for the whole outage. It is passed over after 450 ms.
- **Maintenance** ends in a roster that each coordinator derives for itself.
- **A page** is posted without its row once the write has waited a second. None ends until its row is written, since only a row remembers who was at fault. For the same
  reason a tolerant alert that starts meanwhile is answered as `unknown`: a `firing` that a restart could forget would break `AlertsEndOnEvidence`.
- **Servers that come and go** would all be missing, so at 1% a minute a tolerance of 1% lasted a minute, and a goodbye paged as a death. A zone's owner now amends the roster.

## The numbers

With real processes and a real Alertmanager, through a 60 s outage, in three runs: the client always had a true bounded answer, a new alert paged in 0.7 to 1.0 s,
a dead server was named in 2.2 s, no timestamp went back, and all was normal within 10 s of the end.

Replays of living fleets, with the outage patched into the replay and one seed each. Every query tolerates 5% missing, and none had an offence.

| fleet | outage | each minute | usable |
| --- | --- | --- | --- |
| 1,500 with gauges | an hour | 1% say goodbye and are replaced | 100.00% |
| the same | an hour | a third of those crash instead, and 1% more are relabelled | 24% |
| 600 with series | 7 minutes | 1% are replaced, of which a third crash | 98.7% |
| the same | 7 minutes | 1% more are relabelled | 75%, or 99.96% with no outage |

A crashed server cannot be retired without the catalog, so it is rightly missing. A relabelled one was missing until [an amendment could replace a record](bugs/bug-3681-relabelled-without-the-catalog.md).

Replays of `planet` with 6,000 sources and two seeds, from 0c237e072 to the build before amendments:

| | before | after |
| --- | --- | --- |
| age of an answer, 99th percentile | 0.430 s, 0.420 s | 0.289 s, 0.293 s |
| its median | 0.19 s | 0.19 s |
| bounded in a calm | 99.92%, 99.99% | 99.91%, 99.98% |
| bounded while a region is cut off | 30.4%, 26.6% | 26.7%, 26.6% |
| messages between coordinators | 1.50, 1.50 | 1.55, 1.54 |

The fall in one seed's cut was not traced.

## Fifty minutes on real processes

One run of fb4b3ceaa, secured, on three cores that builds and a second such cluster shared. It had three coordinators, three zones, 101 agents and real Alertmanagers. Two of the three catalog members were killed for 50 minutes.
Each minute one server said goodbye and a new one started. One crashed in the third minute and another in the 49th. The sums tolerated 5% missing, and the truth came from what the agents were fed.
An hour had been meant, but the first try ended at its 18th minute from a fault of the script.

| what | result | needed |
| --- | --- | --- |
| the first 10 s | all bounded, at a client and at each coordinator | no gap |
| usable: a sum of a gauge, over the fleet and over one region | 100% | 99.9% |
| usable: a sum of rates over the fleet | **99.51%** | 99.9% |
| a new alert pages, in the second and the 48th minute | 0.7 s and 0.9 s, and 7.7 s with `for 5s` | it pages |
| a dead server is named | 2.2 s, both times | 3 s |
| live heap of a coordinator, before and after | 19.0 to 19.3 MB, then 19.1 to 21.1 MB | |
| the same of two relays | 9.7 and 10.5 MB, then 9.1 and 10.0 MB | |
| after the members listen again | ready in 0.1 s, a write in 2.6 s, pages ended in 5.8 s, all new agents ready in 8.4 s | 10 s |
| answers | 14,347 bounded and 13,046 widened sums were true, no timestamp went back, and no page was false | |

The fleet's sums were bounded for under 5% of the time, since a crashed server cannot be retired. The sum of rates missed its target through [bug 4103](bugs/bug-4103-a-tolerant-sum-of-rates-loses-beats.md), which has since been mended.
A second run was meant to last the hour, but ended in its 52nd minute. In 50 minutes its sum of rates lost four beats, and its sums of a gauge none.

## Wrong guesses

- That taking the write off the critical path would bound more answers on long links. It only shortens the tail.
- That all listed coordinators are enough. One that joins behind the cut is in nobody's list, and could acknowledge a write. Hence `Newcomers`.
- That an amendment can wait for its run's record. A run that was recorded and retired between two looks stayed in it, which the simulation found.
- That an id can be in only one zone if the latest records say so. The roster of an earlier beat can have it in the inventory's zone, which the simulation also found.
- That confirming more beats is harmless. The beat under way at a restart lists no groups, and once confirmed it made waits start again.
- That a coordinator which answers is as overloaded as one that cannot. It sheds in step with the others, so it had headroom at times and was evicted.
