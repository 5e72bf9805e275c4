# Bug 801: a query that was put before its servers had every server as a member

## How it showed

The [audit](../docs/audit.md) put `max(temperature{site="z2"})` on a new cluster, before its metric was declared. It then had 300 members for a true 75, so a silent server in any other site widened it.
The same held for any query of series that was put before the servers. The answers were true, and the query was listed as `outdated`.

## The cause

No server had the label, so it was stored as a label of series. Only a label that was stored as the servers' and was later [withdrawn](bug-202-meaning-of-labels.md) kept out the servers whose own label failed its test.

## The fix

In a corrected query every label does. And a query is corrected once most servers have a label that it stored as one of series. A query that needs no correction keeps its terms, so a rolling upgrade is as before.

## The test

`members-of-an-early-query.test`, among the scripts of `QueryScriptsTest`, and the audit's cluster of relapses.

## What it cost

One correction of such a query when its servers come: a beat or two of answers, and an alert's `for` starts again.

## What is left

**This part is open.** If such a query is grouped by the label, its groups are groups of series, so a silent member widens them all. And a label that only a minority of servers has keeps none of them out of an uncorrected query.
To put the query again mends the first. `QueryScriptsTest.aSilenceWidensOnlyItsOwnGroupOfAnEarlyQuery` shows it, and is expected to fail.

## Attack

A review, by reading, looked for a server that is kept out although it has a series that passes. A server's own labels win over those of its series, each side of an `or` must agree, and a server without the label stays in. It found none.
