# Bug 1876: a Java watch behind a load balancer never left an unhealthy coordinator

Found by an independent test of the clients.

**How it showed.** None of 28 answers was usable.

**Cause.** The stream's own heartbeats kept the address marked as unhealthy.

**Fix.** A watch on an unhealthy stream tries again every 3 s, whatever the mark.

**Test.** `WatchTest.movesOffAnUnhealthyCoordinatorBehindALoadBalancer`.

**Cost.** One connection for each watch every 3 s while all coordinators are unhealthy.
