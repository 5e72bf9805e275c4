# Bug 3984: the servers of a zone that starts without the catalog are left out

**Symptom.** With two of three catalog members stopped, a new zone's relays and two agents were started. 15 s later a count of them was a bounded 0, with no `unheard_zones`. The agents were not ready,
and were counted once the catalog was back. The promise is that a server which a reachable relay hears is counted or missing.

**Cause.** Only the catalog can number a zone, so its relays get no session, and a list of undescribed runs travelled only in a session's digests. The coordinators confirmed answers without the catalog, and took no notice of such a relay.

| option | what it costs |
| --- | --- |
| Each query that the zone's pins allow is unconfirmed. | One new site, or one relay with a misspelt zone, takes every query of the whole fleet away for the rest of the outage, whatever its tolerance. |
| Amend the roster with a whole zone, so that its servers count. | Coordinators on two sides of a cut would have to agree on its number and owner, which is the catalog's job. A relay also gives out no keys without a session. |
| **The relay's list travels by the zone's name, and its runs are missing members.** | Chosen. Three frames, and no new case in any answer: such a run is a joining server. Tolerances apply, and a query that selects none of them stays bounded. |

**Fix.** A coordinator asks each relay whose zone its catalog lacks whom it has heard, twice a beat (`UnopenedRelays`), and tells its peers. The coordinator asks, so that it can share out the names when thousands of relays start at once.
A zone that is opened within half a beat is never asked. Once the zone has a number, the list stays in force until the zone has given a whole one, so the servers are never left out in between.

A list lapses eight beats after its last renewal. That of a numbered zone stays for ever, but there an operator can forget the relays. The catalog knows nothing of these.

**What is left.** No answer waits for such a list, since no coordinator can know that a peer has such a relay. A server is missing from at most three beats after its relay has connected and heard it. Its agent is not ready meanwhile.

**Why no seed had found it.** Trials open zones during outages, but `FleetModel` took a relay for reachable only once it had sent a digest. It now also does once the relay has been told that its zone has no owner.

**Tests.** `UnopenedZoneTest`, `CutRegionTest.noAnswerIsBoundedWithoutTheServersOfAZoneThatStartsWithoutTheCatalog`, and the planted bug `THE_RELAY_OF_AN_UNOPENED_ZONE_IS_NOT_ASKED`.
