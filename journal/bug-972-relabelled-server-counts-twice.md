# Bug 972: a relabelled server counts twice for a beat

**How it showed.** In the recorder's seed 9108, at 3b92dbec, a server restarted with its pool changed from p0 to p1. At the next beat, `avg(g{site="a"}) by (pool)` and other such queries had one member too many.
The server counted with its value in p0, which was bounded, and was a missing member of p1. The answer named it as missing. The intervals held the real values, but p0's would not hold if the server that was named as missing were anywhere in its range.

**The likely cause.** The fix of 212 makes a relabelled server missing from what only its new labels select, while the roster still has it under the old ones. In a query with groups it is then in two.

**Open.** No fix has been tried. `RelabelledServerTest.aServerThatMovesBetweenGroupsCountsOnce` is expected to fail. A server should count once in `members`, and one that an answer names as missing should widen every group that it may be in.
