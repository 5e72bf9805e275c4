# Bug 2115: behind a load balancer, the console stayed on a cut-off coordinator

Found by an independent test of the clients.

**How it showed.** 90 s after nginx had left the cut-off coordinator, the console still showed every query as unavailable, under "Live from
c1".

**Cause.** Its watch ignored a heartbeat's `healthy`.

**Fix.** An unhealthy stream is opened again every 2.5 s, as a silent one is.

**Test.** "a stream whose coordinator is not healthy is given up for another", among the console's tests.

**Cost.** None.
