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
