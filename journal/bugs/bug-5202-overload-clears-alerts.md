# Bug 5202: after an overload, alerts that had always held were clear

Found by an independent test of coordinators under strain. It has the symptom of [4060](bug-4060-a-lost-report-restarts-a-wait.md) and [4260](bug-4260-clear-in-a-surge.md).

**How it showed.** Four coordinators were short of processor time for 10 s. Then 9 to 15 of 300 tolerant alerts were clear for their whole `for`, and no client had seen a failing beat.

**Cause.** That of [5201](bug-5201-an-unheard-zone-restarts-a-wait.md), in drafts that no client got. A late peer's zones are silent in such a draft. If its partial has come without the term, all their members are awaited instead.

**Mend.** A zone counts as unheard in both cases. A paused beat does not replace one that held.

**Tests.** That of 5201 covers the silent zone. Only the run on real processes reaches the zone that is wholly awaited.

**Cost.** As for 5201.
