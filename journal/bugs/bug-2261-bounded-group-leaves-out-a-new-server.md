# Bug 2261: a bounded group leaves out a server that a relay has heard

A group was bounded without a new server behind a slow link, if the zone's other servers were in other groups.

Found by an independent test of the fixes of membership, with real processes. It is what remained of [bug 1611](bug-1611-late-list-is-not-awaited.md).

**How it showed.** With a link of 0.8 s, one pool of a `sum by (pool)` was bounded at 100 when it held 600.

**Cause.** A late list counted only against an answer that had no member missing from any group.

**Fix.** Each whole group that a late zone may gain a member of is widened. A group is spared by its labels as a query is by its selector.

**Test.** `LateListTest.noGroupIsBoundedWithoutIt` and `aGroupOfAnotherPlaceStaysBounded`.

**Cost.** While a zone is late, the groups by a label that it does not pin are widened, as their own queries would be.
