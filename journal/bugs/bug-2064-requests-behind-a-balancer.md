# Bug 2064: behind a load balancer, Java's requests stayed on a drained coordinator

Found by an independent test of the API.

**How it showed.** Every question failed for the minute that was watched.

**Cause.** The client tried again on the pooled connection that had given the 503.

**Fix.** A coordinator closes a connection after a 503, unless that only refused a stale write.

**Test.** `RoutesTest.endsTheConnectionOfARequestThatItCannotServeSoThatABalancerChoosesAnew`.

**Cost.** A handshake for each such retry.
