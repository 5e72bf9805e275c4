# Bug 946: the relays of a zone without members took turns for no reason

Found in a review of the fix of bug 990.

**How it showed.** In the simulation, every server left a zone, and its standby took over. In 20 of 20 runs there was a takeover that nothing called for. In 2 of 20 there was one in a zone whose only server had been refused. No answer was wrong.

**Cause.** The fix of [990](bug-990-deaf-relay-in-a-new-zone.md) replaces the active relay of such a zone if only the standby hears agents. A standby says so for five beats after the last agent, and its heartbeat is older still.
The active relay got no credit for the reports that it had passed on, and only five beats for an agent that it had found.

**Fix.** Either counts for the active relay, and for eight beats, by when the standby has forgotten the same agent.

**Test.** `StandbyTest.aZoneThatAllItsServersLeaveKeepsItsActiveRelay`. Neither kind of run has a needless takeover now.

**Cost.** A relay that turns deaf just after its zone has emptied is replaced up to eight beats later.
