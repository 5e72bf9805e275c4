# Bug 990: a deaf relay kept a new zone empty

Found while mending bug 602.

**How it showed.** A test of [bug 602](bug-602-deaf-standby.md) started both relays of a new zone together, and one had a blocked port. That one was made active, and no server was ever enrolled. So answers left the zone out, and stayed bounded.

**Cause.** Only the active relay enrols servers, and it was replaced only after a beat at which it passed on no member's report. A zone with no members has no such beat.

**Fix.** A standby counts any agent's hello as proof that it hears agents. If it does, and the active relay of a zone with no members has found none, the standby takes over.
What a standby has heard counts for five beats, even if it has nobody to ask, so the relays of an empty zone do not go on taking turns.

**Test.** `StandbyTest.aNewZoneWhoseFirstActiveRelayIsDeafIsTakenOver`.

**Cost.** None was measured. No message changed.

**Attack.** A review restarted both relays twice, each as soon as its partner was ready, in 20 runs of each of 15 kinds of zone. They had healthy, distant, lossy, late, dead, retired, leaving and refused servers, or none, agents of version 5, a catalog that took no writes, and restarted owners.
No restart waited for over 9 s. It found needless takeovers in zones without members, which are [bug 946](bug-946-takeover-of-an-emptied-zone.md). The relays of a zone whose members are all dead still take turns, ever more slowly, since either might be the deaf one.
A relay whose datagrams reach no agent was replaced, and was called deaf about three beats later, which rightly held up its partner's restart.
