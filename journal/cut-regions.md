# Answers and pages inside a region that is cut off

## The problem

A coordinator could confirm a beat only through the catalog's majority or [all the other coordinators](without-the-catalog.md). Inside a cut it had neither, so it heard
every one of its region's servers and could say nothing usable of them. A local Prometheus paged for an overload in 10 s, and Leeway only after the cut had healed.
The same happened everywhere when the catalog and one coordinator were down together.

The answer is a third proof: the relays of the zones that a query needs say which revision they require, and a write's acknowledgement waits for them.
This entry is about the reading side. [The argument](../docs/internals/soundness.md#the-argument) has the rule, and [the guide](../docs/guides/regions.md) what users see.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| When are witnesses asked? | At every beat, or when the other proofs are late. | When they are late: at a beat after at most 275 ms, and at once during a cut. At every beat would be two more frames on every link. The word still comes before evidence is due, so a zone that is owned from inside misses no beat. |
| What do peers hear? | Each relay's reply, or a verdict. | A verdict: a time, a revision and a bitmap of zones. That a revision lacks no acknowledged write of a zone stays true of every later copy, so the receiver need not know the witnesses. One question serves all earlier instants. |
| Which zones does a query need? | Those with a member or with pins that allow one, or only by pins. | By pins, and every query needs a zone that has a record beyond its pins. That depends on the expression alone, so no group is resolved. The cost is that narrowed pins stop all regions until the old records are retired, which the status says. |
| Who serves a zone whose owner is beyond the cut? | Any coordinator that its relays reach, with the later of two giving way, or one that all choose alike. | All choose alike: the owner, the successor or the nearest, among those in touch. No frame is needed, and two that hear each other never overlap. The relay accepts a stand-in only while its owner has failed, and goes on dialling the owner. |
| Do owners stay in their region? | Make the balancer keep them there, or only keep a link. | Only a link, to the nearest coordinator, if load has taken owner and successor away. The balancer is part of the replicated state, and a region with too much load must be able to spill. |
| Is such a coordinator healthy? | Yes, or no. | No, unless it has all zones. Clients already stay with an unhealthy coordinator that is their only one, and leave it for a better. Only `/readyz` says yes, for a balancer inside. |
| Do rules of the whole fleet page inside? | No, or by the last known rule. | By the last known rule, since most rules select no region. Clients get `unknown`, nothing is written, and the waits are kept apart, so no answer can come to rest on such a beat. |

Not built: a search that dials several coordinators at once. It would shorten a cut where regions are no distance apart, but every relay searches when all coordinators are
overloaded, and the handshakes would make that worse. The clock's error needed nothing, since it is now always declared or measured.

## The numbers

Three regions of real processes in network namespaces, with security, 24 servers, and a real Alertmanager on each side. The links had round trips of 160 to 340 ms and 1% loss each way.

| fault | result |
| --- | --- |
| A region is cut off for 60 s. | From 5 s on, each side's client had a true bounded answer to its own queries all the time. Inside, an alert paged in 4.5 s, one with `for 5s` in 7.4 s, and a rule of the whole fleet with the same `for` in 8.4 s. Outside, a write was acknowledged and a new server was ready in 2.5 s. |
| The region's bound is tightened outside. | That was acknowledged after the cut, and none of 316 later answers was wider. |
| The cut heals. | From 10 s on all was bounded at three clients, every page ended, and no timestamp went back, even at a client that changed sides twice. |
| One host is lost, with its coordinator, catalog member and relay. | Writes took 2.4 to 3.6 s, against 1.7 to 2.6 s before. That includes new TLS connections, and the quorum was then the far pair. |
| Two catalog members and a coordinator are killed. | From 5 s on the whole fleet's queries were bounded all the time, and an alert paged in 1.1 s. |

Without the delays, the 60 s cut and the 60 s outage of the catalog each passed all their checks in five runs running.

Replays of `planet` with 6,000 sources, from cdcffc1eb to a build that also had other changes. Its clients are all outside the region that is cut, so this shows only the cost.

| | before | after |
| --- | --- | --- |
| with no fault, one seed: questions to witnesses | | none |
| the same: bounded | 99.94% | 99.93% |
| the same: messages to coordinators, in percent of streaming | 1.349 | 1.353 |
| with its faults, three seeds: messages to coordinators | 1.40, 1.40, 1.42 | 1.43, 1.43, 1.45 |
| the same: bounded away from faults | 99.99%, 99.99%, 99.97% | 99.96%, 99.99%, 99.92% |
| the same: age, 99th percentile | 0.30 s, 0.32 s, 0.29 s | 0.45 s, 0.25 s, 0.29 s |

The slow answers of the first seed are of a few single beats away from the cut, which both builds have at different times. The lower shares were not traced.

One replay of 1,200 living servers with series and 600 queries cut a region off for 22 s. The busiest coordinator's beat took up to 238 ms of processor time during the cut and 521 ms
at the healing, against 339 ms and 461 ms before, and about 70 to 100 ms in a calm. It had no offence. No cut has been tried at 60,000 servers.

    ./leeway simulate --seeds 120 --hardship CUT_REGIONS

Two seeds of those tried fail `UsableRegion`. One is 1084, with `CHURN` too, at 8ba6ae930 or soon after. A standby takes over for its better clock, long after a twin has died, and takes the remaining agent
for a twin. Answers are widened for two leases, just as the trial demands that they be bounded. It is [bug 3972](bugs/bug-3972-a-returning-relay-remembers-a-twin.md).

The other, 3056, was [bug 3970](bugs/bug-3970-a-later-slot-ran-out-a-lease.md).

## A second trial

Another reader ran secured clusters of real processes in network namespaces, once for each row, with the truth from what the agents were fed. It found [bugs 3980 to 3984](bugs/README.md).

| trial | result |
| --- | --- |
| Two coordinators inside, links of 40 to 160 ms, and clients that kept changing a bound and a server's maintenance. Each role was restarted in a cut. A zone's relays were split, and the cut was moved and made one-way. | No bounded answer lacked any of 206 acknowledged bounds or 33 changes of maintenance, and no timestamp went back. Answers inside stopped only after a relay or both coordinators had restarted, or a relay had been outside. All was bounded 10 s after each healing, and every page ended. |
| The catalog was away for 180 s while 60 of 99 servers were replaced. Then a region was cut off for 100 s with 900 queries, its zone owned from outside, and a server replaced every 5 s. | The queries that were watched were usable all the time, from 5 s on in the cut. 300 pending changes were applied in 13.6 s. |
| A cluster of 0c237e072 was upgraded with its agents left as they were, while a coordinator and a relay stayed down. | No write was pending, and new servers were ready within 4 s. |
| A site was stopped and its relays not forgotten, and a coordinator was then killed. | A new metric and the inventory were pending, since that looks just like a cut. Queries, maintenance and new servers went on. The guide now says to forget such relays. |

## Wrong guesses

- That a stand-in need not answer a relay's claims, since it can record none. A standby tells each new session of runs that it heard long ago, and only the reply says that they
  have ended. They stayed missing for the whole cut in 9 seeds of 100, though every script and the real processes had passed.
- That a relay which reaches both sides would catch a copy that ignores the required revision. It follows the new owner, and the inside then has no evidence to be wrong with.
  The write must be acknowledged just before the relays are cut.
- That the replay's 11 offences against the lease were real. Its clients had no place, and read true answers through the cut. They now stay on their side.
  The judge still takes a cut region's servers to be silent, so it cannot judge a client inside.
- That one wait suits every instant. Only a beat has the coordinators' agreement for nothing, so on long links a query with `every` had all witnesses asked at each of its instants.
  Between beats the wait is now half as long again as the catalog's round trip.
- That relays always hold a link to a coordinator inside. That is so only if it is the nearest, and the simulation's regions are not, so `UsableRegion` allows for their search.
