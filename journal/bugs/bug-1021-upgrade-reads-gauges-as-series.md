# Bug 1021: a rolling upgrade made queries of gauges wrong or unanswered

Found by a test of the operator's tools, with real processes.

**How it showed.** Only some of a query's selected servers had its gauge, and the cluster was half-way from bbc28c73 to this release. Either release alone answered rightly.

- With old relays, a sum was bounded without a server that had lost its gauge.
- With old agents, a sum that tolerated 10% was usable with two of its four servers dead, and a max was bounded at the largest double for an infinite gauge.
- While the coordinators were of both versions, the new ones gave no answer, and the old ones called healthy servers silent.

**Cause.** A part of the fix of [900](bug-900-series-not-yet-on-the-roster.md) took each server of version 5 to have series of any metric. New coordinators then read such a query as one of series, and old ones did not.
That sent it down a path on which old relays and agents still have bugs [201](bug-201-lost-gauge.md) and [215](bug-215-infinite-gauge.md), and made members of servers that diluted the tolerance.

**Fix.** That part is undone. A server is a member for a gauge that it lacks only once it has told of such series.

No sound way to keep it was found. Only an expression can show whether an old agent has such series, and old processes evaluate those wrongly and cannot be changed.
To count each of those servers as missing instead would widen a healthy fleet for the whole upgrade.

**Tests.** `SeriesOfAGaugeTest.anAgentOfVersion5WithoutTheGaugeDilutesNoTolerance` and `FleetTest.aSourceOfAnOlderCatalogIsNoMemberForAGaugeThatItLacks`.
The original upgrades of real processes then gave no wrong answer, and every answer of the healthy fleet was bounded in all six phases.

**Cost.** Series under a gauge's name are left out until their server is upgraded, as they were before the upgrade began. That is an open part of 900, and needs a name that is used in both ways.
