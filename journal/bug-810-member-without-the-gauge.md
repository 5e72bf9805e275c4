# Bug 810: a server that never had a gauge counts as a member of its queries

This bug is open. It makes answers more cautious than was promised, and none wrong.

## How it shows

In every record of a real cluster in which only some servers had the gauge `h`, `sum(h{site="a"})` had 9 members where 4 were promised, and the silence of any of the other five widened it.
`sum(h) by (pool) / sum(den) by (pool)` had no group for a pool in which no server had `h`, where it had been 0.
A widened answer of `sum(h{pool="p0"}) by (site)` left out a site whose only server with `h` was silent, although it named that server as missing.

The promise was that such a server is no member, even while it is silent, and is counted in `excluded`. `QueryScriptsTest.aServerThatNeverHadAMetricDoesNotWidenItsQueries` shows the breach.

## The cause

The fix of [203](bug-203-gauge-hides-series.md). The roster says which gauges a server has, but not which series, so only a server's own report shows that it has no series of the gauge's name.

## What a fix needs

To undo that fix would bring back a sum that is bounded at 0 for a true 1,000, which is worse. To leave out a silent server because its last report had no such series would be wrong in the same way,
if it has gained some since, and coordinators would disagree about the members.

Agents would have to tell the roster which declared metrics they have as series, and enrol again when that changes, as [731](bug-731-label-of-a-hidden-gauge.md) also needs. That has not been built.
Even then, a server that gains its first such series while it is cut off would be left out of a bounded answer.

## A second opinion

A review asked whether a true answer needs this. With today's roster it does. A server with series of the name must count, and the roster cannot tell it from one with none.
But a server that has neither the gauge nor such series changes no result, so the two promises do not contradict each other, and this design keeps both:

- An agent learns the declared names, and its hello lists those that its inputs have as series. An agent of version 5 may have any.
- The roster keeps each name until the server is retired, as it keeps a lost gauge. So a restart or a failed exporter cannot shrink a sum, and an agent enrols again only once for each name.
- Only a server that is listed with the name withdraws a saving, or is a member without the gauge or the label. Any other is counted in `excluded`.
- A server that gains a name is an applicant, and so is missing until the roster has it.

One that gains it while it is cut off is then left out, but so is one that gains a gauge or a label while it is cut off: members are what the roster says.
The design changes the hello, the roster, enrolment and backups, and has every input look for all declared names.

The cost is greater than it first seems. One server with neither a query's gauge nor its label makes members of all the servers without that label, even if those are most of the fleet.
