# Bug 972: a relabelled server counted twice for a beat

Found by the independent check of the promises, with its record of real clients.

**How it showed.** In the recorder's seed 9108, at 3b92dbec, a server restarted with its pool changed from p0 to p1. At the next beat, `avg(g{site="a"}) by (pool)` and other such queries had one member too many.
The server counted with its value in p0, which was bounded, and was a missing member of p1. The answer named it as missing. The intervals held the real values, but p0's would not hold if the server that was named as missing were anywhere in its range.

**Cause.** The fix of [212](bug-212-pending-and-refused-servers.md) made a relabelled server missing from what only its new labels select, while the roster still had it under the old ones. In a query with groups it was then in two.

**Fix.** A query that counts a server in one group does not miss it in another. `Certifier` answers such a query without the applicants that are moving between its groups, so all its groups go by the roster that counts.
A query that only the new labels select still misses the server.

**Tests.** `RelabelledServerTest.aServerThatMovesBetweenGroupsCountsOnce`, and `ApplicantsTest.aRelabelledServerIsMissedOnlyWhereItIsNewAndThenCountsOnce`. The simulation's truth demanded the server in both groups, and now demands it in the old one alone.

**Cost.** For a beat or two the new group is bounded without the server, as it was before that fix. The terms of such a query are completed apart from those of other queries meanwhile.
Since [811](bug-811-later-applicants.md) the server is missing from both groups, and counts once in the whole.
