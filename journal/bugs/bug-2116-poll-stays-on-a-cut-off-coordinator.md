# Bug 2116: a kept-alive poll stayed on a cut-off coordinator

Found by an independent test of the clients.

**How it showed.** Behind a TCP balancer, all of an autoscaler's polls were 422 for a minute, while other coordinators could serve them.

**Cause.** Only a 503 closed its connection.

**Fix.** Every reply of a coordinator that may know less than the others closes its connection.

**Test.** `CutOffCoordinatorTest.oneThatHearsNobodyDoesNotSayWhoIsSilentOrMissing`.

**Cost.** Such a coordinator's clients connect anew for each request.
