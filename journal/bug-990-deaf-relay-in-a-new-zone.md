# Bug 990: a deaf relay kept a new zone empty

**How it showed.** A test of [bug 602](bug-602-deaf-standby.md) started both relays of a new zone together, and one had a blocked port. That one was made active, and no server was ever enrolled. So answers left the zone out, and stayed bounded.

**Cause.** Only the active relay enrols servers, and it was replaced only after a beat at which it passed on no member's report. A zone with no members has no such beat.

**Fix.** A standby counts any agent's hello as proof that it hears agents. If it does, and the active relay of a zone with no members has found none, the standby takes over.
What a standby has heard counts for five beats, even if it has nobody to ask, so the relays of an empty zone do not go on taking turns.

**Test.** `StandbyTest.aNewZoneWhoseFirstActiveRelayIsDeafIsTakenOver`.

**Cost.** None was measured. No message changed.
