# Bug 2224: behind a load balancer, backups and loads waited for a paused coordinator

Found by an independent test of the clients.

**How it showed.** `leeway backup` took 41 s with the balancer's address, and 2.4 s with both coordinators' addresses.

**Cause.** The short first read of bug 1883 was left out for a client with one address.

**Fix.** It is always made, and the long request uses the connection that it leaves open.

**Test.** `RequestsTest.anUploadMovesPastAPausedCoordinatorBehindALoadBalancer`.

**Cost.** One more request. A balancer that chooses anew for each request must still check `/readyz` itself.
