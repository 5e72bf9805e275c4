# Bug 3984: the servers of a zone that starts without the catalog are left out

**Open.**

**Symptom.** With two of three catalog members stopped, a new zone's relays and two agents were started. 15 s later a count of them was a bounded 0, with no `unheard_zones`. The agents were not ready,
and were counted once the catalog was back. The promise is that a server which a reachable relay hears is counted or missing.

**Cause.** Only the catalog can number a zone, so its relays get no session. The coordinators confirm answers without the catalog, and take no notice of such a relay.

**What a mend needs.** The coordinator that the relay reaches must tell the others of its pins, and whether it hears any server. Each query that those pins allow would then be unconfirmed,
which takes every query of the whole fleet away for the rest of the outage. Counting the zone needs a roster that can be amended with a zone. `CutRegionTest` has the marked test.
