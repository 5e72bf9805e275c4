# Clients over long links

## The problem

A client used the first coordinator of its list, however far. Its waits were constants. At 340 ms, TCP needs about 0.9 s to repair one
lost heartbeat, and a watch left after 0.8 s. Any late heartbeat also passed for a bad reading of the clock, and reopened the stream.

## Decisions

These were decided by argument, and each has a test. We did not compare them on a running cluster.

- **Measure with two requests to `/readyz`**, every 10 s for each process, and keep the least of the last twelve. Timing a TCP connection
  is cheaper, but it measures a load balancer if there is one, and says nothing of health. Timing the watch's own stream measures only
  the coordinator that is in use.
- **Two margins.** Coordinators within 10 ms and a tenth of the nearest count as equal, and keep the order given, which spreads clients
  within a site. A watch leaves for a nearer one only at twice that margin, and at most every 10 to 30 s.
- **In Java, silence starts a race.** A second stream is opened, and whichever speaks first is kept. A longer timeout would have delayed
  every real failover. Python reads with blocking calls, so it has the longer timeout, which allows for two retransmissions.
- **The clock is judged by the best of six heartbeats**, and a stream is allowed its own round trip of uncertainty.
- **The console stays with the coordinator that served it.** Its content security policy lets it talk to no other, which keeps its token
  from leaving. Its 1.5 s of patience already covers two retransmissions.
