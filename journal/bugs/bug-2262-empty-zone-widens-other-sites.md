# Bug 2262: an empty zone widens the queries of other sites

When a zone whose servers had all been retired was cut off, the queries of every site were widened for three beats.

Found by an independent test of the fixes of membership, with real processes. It was never released.

**Cause.** The fix of [bug 1611](bug-1611-late-list-is-not-awaited.md) expected a zone with no server to gain some in any site, though the manual spares a site in which it has none.

**Fix.** That exception is deleted.

**Test.** `LateListTest.anEmptyZoneWidensNoQueryOfAnotherSite`.

**Cost.** A late zone's first server is treated like the first of any other site: a query that selects a site or a region is bounded without it, and names the zone.
