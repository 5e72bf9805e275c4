# Bug 4301: one slow coordinator holds back the whole cluster

Found [on 500 machines](../five-hundred-machines.md#the-limit-is-the-slowest-coordinator).

**How it shows.** Queries are shed and puts refused everywhere, while all coordinators but one have time to spare.

**Cause.** All follow the level of the worst, since a query needs every zone's owner. Zones are placed by distance and by predicted load, and never by how fast a machine turns out to be.

**Fix.** Each coordinator compares the loads that heartbeats carry (`SlowOwners`). If one has set the level for eight beats with over 1.8 times the load of a zone's successor, that adopts the zone, which then avoids
the slow one for five minutes. An eighth of its zones go at a beat. A coordinator with under 35% of headroom takes no zone from one that has much more, so it gets back only what it can carry. No stored format changed, as weighing shares by speed would have needed.

**A failed attempt.** At first the slow coordinator stayed at its limit while its zones left. A move is work for it too, and a fifth of the served answers missed a beat (`oneSlowCoordinatorHasAllShedTheSameQueries`).
It now aims at a load of 0.55 from three beats before.

**Cost.** More is shed for those beats. The slow coordinator's clients stay with it, so their queries can still hold the cluster back. A coordinator that has just started, and is slow for over eight beats of shedding, can lose zones for five minutes.
It has not been tried on real processes.

**Tests.** `OverloadTest.oneSlowCoordinatorCostsNoQueryThatItsPeersCouldServe` failed before. `SlowOwnersTest` has the rules.
