# Bug 203: one server's gauge hid everyone's series

## How it showed

Two servers had the series `connections`, and one in another site had a gauge of that name. `sum(connections{site="a"})` was bounded at 0 for a true 1,000.

## The cause

A metric was read as a gauge if any server had it as one, and the servers without the gauge were then no members.

## The fix

A metric is read as a gauge only while every server that the query may select has it. [The entry of 202](bug-202-meaning-of-labels.md) has the rule.

## The test

`gauge-of-other-servers.test` and `gauge-or-series.test`, among the scripts of `QueryScriptsTest`.

## What it cost

Nothing but a server's own report shows that it has no such series. So a server that never had the gauge is now a member, and no longer `excluded`, and its silence widens the answer.
A query that selects one is read as series: it has no estimates or notices, and a missing member leaves its sum open.
In a ratio, a group in which no server has the metric is now left out, as in PromQL, where it was 0.

That breaks an earlier promise, that a server which never had the gauge is no member. It is open as [bug 810](bug-810-member-without-the-gauge.md).

## The attack

`MixedFleetTest` and a run against Prometheus are described [with 202](bug-202-meaning-of-labels.md#the-attack). They and a reading of the fix found that it had caused [730](bug-730-hidden-gauge.md),
[733](bug-733-diluted-tolerance.md) and [734](bug-734-alert-changes-its-groups.md), which are mended.
