# Bug 203: one server's gauge hid everyone's series

**Replaced** by [compiling each query once](../compiled-once.md).

Found by the reviews of the limits that the documents admitted and of security that examined bbc28c73.

## How it showed

Two servers had the series `connections`, and one in another site had a gauge of that name. `sum(connections{site="a"})` was bounded at 0 for a true 1,000.

## The cause

A metric was read as a gauge if any server had it as one, and the servers without the gauge were then no members.

## The fix

A metric is read as a gauge only while no server that the query may select has series of it in place of the gauge. [The entry of 202](bug-202-meaning-of-labels.md) has the rule.

## The test

`gauge-of-other-servers.test` and `gauge-or-series.test`, among the scripts of `QueryScriptsTest`.

## What it cost

A query that selects such a server is read as series: it has no estimates or notices, and the server's silence leaves its sum open.

At first every server without the gauge was taken for one, which broke the promise that it is no member. [The fix of 810](bug-810-member-without-the-gauge.md) has agents say which series they have, and leaves [900](bug-900-series-not-yet-on-the-roster.md).

## The attack

`MixedFleetTest` and a run against Prometheus are described [with 202](bug-202-meaning-of-labels.md#the-attack). They and a reading of the fix found that it had caused [730](bug-730-hidden-gauge.md),
[733](bug-733-diluted-tolerance.md) and [734](bug-734-alert-changes-its-groups.md), which are mended.
