# Bug 1657: a relay is called safe to restart although its standby hears only some agents

Found by reading, with [bug 602](bug-602-deaf-standby.md).

**Cause.** A standby cannot tell an agent that is down from one that cannot reach it, and an outage must not hold up a restart ([851](bug-851-standby-falsely-deaf.md)).

**Fix.** A standby asks every agent that it has not heard, and asks again any that misses its turn. It tells the zone's owner which do not answer, and the owner compares those with the active relay's digests.
A standby that misses a server which is up is not ready, and after five beats is deaf. Agents of version 5 answer no standby, so a zone that has one is judged as before.

**Test.** `StandbyTest.aStandbyThatHearsOnlyHalfOfItsZoneIsNotReady`, `aNewStandbyThatOneServerCannotReachIsNotReadyUntilItCan` and `serversThatComeBackOneAfterAnotherDoNotMakeAStandbyDeaf`.

**Cost.** One exchange with each agent when a standby starts, and one datagram every three beats to each server that it knows to be down. When such a server returns, the standby is not ready for a few beats.
A path that breaks after its agent has answered is found only at that agent's turn, which comes once in twice as many beats as the zone has servers.
