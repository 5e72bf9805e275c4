# Bug 2421: a query that awaited a zone's list delayed the zone's adoption

Found by the audit's `adoptions_are_quick` (drills, seed 24201). The fix of [1611](bug-1611-late-list-is-not-awaited.md) brought it in.

**How it showed.** A zone's relays were cut from its owner just after a beat. All 580 watches were whole again after about 3.1 to 3.2 s, against a target of 3.

**Cause.** A successor adopts a zone only if nobody had its digest at the last closed beat. A beat used to close once the owner had given the zone up.
A query with no member there now waits for the zone's list, and keeps the beat open until its deadline.

**Fix.** A beat also counts for a zone once its evidence is due and the owner has given that zone up.

**Wrong guess.** It first looked like the design's worst case. But the simulation, which had no such query, adopted 0.25 s sooner at every point of the beat.

**Test.** `ZoneHeartbeatsTest.aQueryThatAwaitsTheZonesListDoesNotDelayItsAdoption`, which failed before.

**Cost.** None is known.
