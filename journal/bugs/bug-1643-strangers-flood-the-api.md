# Bug 1643: strangers can flood the API

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-keep-narrow) now state. Strangers with no token can flood the API, and from over 1,000 addresses keep a new host's first handshakes from finishing. Keep the API behind a firewall.

Found by a review of the documents and the journal.

**Cause.** Among hosts with equally many unfinished handshakes, [the oldest handshake lost](bug-850-strangers-at-many-addresses.md), whoever's it was.

**Fix.** A coordinator remembers the last 20,000 hosts that showed it a valid token. Up to 100 handshakes of each give way only after strangers' (`Newcomers.vouchFor`).

**Test.** `NewcomersTest.aKnownHostsSlowHandshakeOutlastsAFloodFromManyHosts` and `aKnownHostThatFloodsIsNotSpared`. No flood was made of a real port.

**Cost.** About 2 MB at most.

**Why no design mends the rest.** A token can be sent only after the handshake, and until then a new host's connection looks just as a stranger's does. So with room for 2,000 of *n* such connections, any rule keeps the honest one with a chance of 2,000 in *n*
(`aHostsFirstHandshakeOutlastsAFloodFromManyHosts`). A secret in the first packet would shut out browsers, curl and Prometheus. A load balancer's checks have no token either, so a limit on strangers' requests would let them
take a coordinator out of its balancer with less traffic than a flood needs. And no program can keep its own link from being filled.
