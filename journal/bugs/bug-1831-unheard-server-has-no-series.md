# Bug 1831: an expected or keyless server was taken to have no series

Found by an independent test of membership and clocks, with real processes.

**How it showed.** A sum of a declared metric's series stayed bounded at 90 for a true 180, while a second server was only in the inventory, or had an expired token.

**Cause.** `MemberMetrics.ANY` had no inputs. Such a server failed every test of a label that only series have, and was allowed one value.

**Fix.** `ANY` has inputs. Its flag is stored inverted, so entries of earlier releases get the new meaning with the same bytes. A request for a key states the agent's gauges and whether it has inputs (`StatedMetrics`), so a joining server still costs only its range ([bug 915](bug-915-joins-open-every-sum.md)).

**Test.** `UnheardServerTest`.

**Cost.** While an expected server is missing, its sums have an open end, and it is missing from queries that test a label which the inventory does not give it. The same holds of an older agent until it has its key.
