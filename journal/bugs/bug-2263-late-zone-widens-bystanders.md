# Bug 2263: a zone that is cut off widens queries that have no member in it

**Open.** When a zone is cut off, queries that could gain a member there are widened for up to three beats, even if they have none there.
Pin each zone's labels, or give the query a tolerance.

Found by an independent test of the fix of bug 1611.

**How it showed.** A query of one pool was widened for three beats, though the guarantees say that queries with no affected member stay
bounded.

**Cause.** It is the cost of that fix: the zone may have a new server of that pool. The old bug gave wrong bounded answers, so the fix
stays.

**Fix.** None has been tried.

**Test.** It has no marked test. `LateListTest` shows the widening.
