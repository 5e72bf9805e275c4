# Bug 1835: a relay's failover forgot twins

Found by an independent test of membership and clocks, with real processes.

**How it showed.** After the active relay was killed, a sum was bounded with one of two twins for up to three beats.

**Cause.** Only the old relay knew of the twins, and the new one called a single address for the id.

**Fix.** The active relay lists its twins to the owner at each beat (`Twins`), which passes them to the other relays. One that takes over doubts those ids for four leases (`TwinHandover`). It hands on only twins that it has heard itself, so relays that take turns cannot keep a doubt alive.

**Test.** `ReturningRelayTest.twinsStayMissingThroughFailoversUntilOneHasStopped`.

**Cost.** One frame at each beat while a zone has twins. If a twin stops during a failover, its id is missing for up to 8 s.

**What failed.** A zone whose servers were all twins seemed unheard, so its relays took turns and recovered too late (seed 341). Such a zone now keeps its relay.
