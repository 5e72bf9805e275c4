# Bug 1657: a relay is called safe to restart although its standby hears only some agents

**Open.** `leeway status` calls a relay safe to restart if its standby hears any of the zone's agents. Those that cannot reach the standby are missing until the relay is back. Open both relays' ports to every agent.

Found by reading, with [bug 602](bug-602-deaf-standby.md).

**Cause.** A standby cannot tell an agent that is down from one that cannot reach it, and an outage must not hold up a restart ([851](bug-851-standby-falsely-deaf.md)).
The zone's owner would have to compare the standby's misses with what the active relay hears. That has not been tried.

**Test.** `StandbyTest.aStandbyThatHearsOnlyHalfOfItsZoneIsNotReady` is expected to fail.
