# Bug 1611: a bounded answer leaves out a server that a relay has heard

**Open.** If a zone's link is slow, a bounded answer can leave out a new server there, when the query has no other member in that zone. Give a server work only once its agent is ready, or list it in the inventory first.

Found by the simulation, and shown on real processes with a link of 0.8 s each way.

**Cause.** `AwaitedLists.holds` stops waiting once a list is overdue, and the answer does not say so.

**What would mend it.** Answers need a way to say that a zone may have more members, which tolerances and alerts must then respect. Zones also need default pins, or one dark zone would widen every query. No fix has been tried. `FleetModel` and `WhoCounts` still excuse the case.

**Test.** `LateListTest.noAnswerIsBoundedWithoutIt` is expected to fail.
