# Bug 2263: a zone that is cut off widens queries that have no member in it

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-keep-narrow) now state. When a zone is cut off, queries that could gain a member there are widened for up to three beats, even if they have none there.
Pin each zone's labels, or give the query a tolerance.

Found by an independent test of the fix of bug 1611.

**How it showed.** A query of one pool was widened for three beats, though the guarantees say that queries with no affected member stay
bounded.

**Cause.** It is the cost of that fix: the zone may have a new server of that pool. The old bug gave wrong bounded answers, so the fix
stays.

**Why it stays.** Until the deadline, a zone that is cut off and one whose list with a new server is on a slow link have sent the same: nothing.
A bounded answer in the first case would be a wrong one in the second. Only a pin tells them apart.

**Test.** `LateListTest.aQueryWithNoMemberInAZoneThatIsCutOffStaysBounded` is expected to fail.
