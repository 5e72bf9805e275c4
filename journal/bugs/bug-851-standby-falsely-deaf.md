# Bug 851: a healthy standby was called deaf, which stalled a rolling upgrade

Found in a review of the limits and the keys.

**How it showed.** Relays are upgraded before agents, and agents of version 5 do not answer a standby. So the first upgraded relay stayed `unhealthy`, and its partner was never safe to restart.
A standby was also `unhealthy` when nine servers in a row of the roster were down, or when few agents had been upgraded.

**Cause.** [The check of bug 602](bug-602-deaf-standby.md) gave up after nine agents, and counted its last round as missed when it began. It took every zone to have agents that answer.

**Fix.** After two misses a standby asks every agent, as a takeover would, and it is deaf only if none answers. After a miss it also asks the agent that it last heard.
The active relay says in its heartbeat whether it has an agent of version 6, and only then is a standby judged.

Each standby's question also began a session at the agent, which keeps four and dropped the oldest: that with the active relay. It now drops the one that it has used least lately.

**Test.** `StandbyTest`, and `PacketCodecTest.standbysDoNotCostAnAgentItsSessionWithTheActiveRelay`. With real agents of version 5 under two upgraded relays, the status had no problem and both relays were safe to restart.

**Cost.** A standby sends each agent one datagram when it starts to go deaf. Until a zone's active relay and one of its agents are upgraded, its standby is judged as in version 5.
