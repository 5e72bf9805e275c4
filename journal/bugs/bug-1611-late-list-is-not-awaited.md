# Bug 1611: a bounded answer leaves out a server that a relay has heard

A bounded answer left out a new server behind a slow link, when the query had no other member in that zone.

Found by the simulation, and shown on real processes with a link of 0.8 s each way.

**Cause.** `AwaitedLists.holds` stops waiting once a list is overdue, and the answer does not say so.

**Fix.** Answers name their `unheard_zones`. One that lacks only a late zone's list waits to the deadline, and is then widened (`UnheardZones`).

**Choice.** Pinning each zone's site by default would refuse the servers of every zone that has several. So a zone is only expected to gain servers in the sites and regions
where it has some. A query of another site stays bounded, and still names the zone. It lacks a server only if that is the first of its site in a late zone.

**Test.** `LateListTest`. `FleetModel` has lost the excuses `isListOverdue` and `isNewsOverdue`. `WhoCounts` excuses only the zones that a widened answer names.

**Cost.** After a cut or a coordinator's death, a query by pool or rack with no member in the lost zones is widened for a beat or two, and comes up to 0.55 s later.
