# Bug 602: a relay was safe to restart although its partner could hear no agent

Found by the review of membership and operations that examined bbc28c73.

**How it showed.** A rotation's files never reached the standby. The status was healthy and called the active relay safe to restart. When that stopped, the whole zone was missing.

**Cause.** No agent speaks to a standby, so it was judged only by its link to the coordinator. A stale key or a blocked port showed only when it took over.

**Fix.** `StandbyCheck` sends a `StandbyReply` to one agent in turn every two beats, and to eight after a miss. An agent that reports elsewhere sends it back. That is the path of a takeover, with the same key and port.
A standby that has had no answer in three rounds says so in its heartbeat. It is then `unhealthy`, which is a problem in the status, and its partner is not safe to restart.
That holds only while the active relay hears agents, so a zone whose servers are all down does not hold up a restart.

Comparing hashes of the two relays' keys would have been cheaper, but would not find a blocked port.

**Tests.** `RedundancyTest.aRelayIsNotSafeToRestartWhileItsPartnerLacksTheZonesKey`, which also shows the recovery, and `SourceTest.itAnswersAStandbyAndGoesOnReportingToItsRelay`.

**A second cause.** That test failed once on a busy machine, with both relays called safe. The simulation gave the same symptom. After one beat at which no server is heard, the standby takes over even if it is deaf,
and any active relay was taken to be ready. The rule is now the same for both: a relay that has not shown that it hears agents is not ready, unless the zone has shown no sign of one for five beats.
So a relay that has just taken over is `starting` until it passes on a report, and the one that it replaced is until its next heartbeat. `StandbyTest` shows a silent beat, a standby that starts at twelve
moments of the servers' enrolment, and a zone whose servers are all down. It also found [bug 990](bug-990-deaf-relay-in-a-new-zone.md).

**Cost.** One datagram each way for each zone every two beats, which adds a quarter of a percent to what 200 sources send. The heartbeat has one more field in version 6.
A standby that hears some agents but not others is still taken to be ready.

**Attack.** A review found that outages and older agents made a healthy standby `unhealthy`, and changed the rounds: see [bug 851](bug-851-standby-falsely-deaf.md). By reading, an answer to a standby renews no lease and plays no part in finding twins.
