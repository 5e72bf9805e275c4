# Bug 810: a server that never had a gauge counts as a member of its queries

This bug is open. It makes answers more cautious than was promised, and none wrong.

## How it shows

In every record of a real cluster in which only some servers had the gauge `h`, `sum(h{site="a"})` had 9 members where 4 were promised, and the silence of any of the other five widened it.
`sum(h) by (pool) / sum(den) by (pool)` had no group for a pool in which no server had `h`, where it had been 0.

The promise was that such a server is no member, even while it is silent, and is counted in `excluded`. `QueryScriptsTest.aServerThatNeverHadAMetricDoesNotWidenItsQueries` shows the breach.

## The cause

The fix of [203](bug-203-gauge-hides-series.md). The roster says which gauges a server has, but not which series, so only a server's own report shows that it has no series of the gauge's name.

## What a fix needs

To undo that fix would bring back a sum that is bounded at 0 for a true 1,000, which is worse. To leave out a silent server because its last report had no such series would be wrong in the same way,
if it has gained some since, and coordinators would disagree about the members.

Agents would have to tell the roster which declared metrics they have as series, and enrol again when that changes, as [731](bug-731-label-of-a-hidden-gauge.md) also needs. That has not been built.
Even then, a server that gains its first such series while it is cut off would be left out of a bounded answer.
