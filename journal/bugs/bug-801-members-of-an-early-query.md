# Bug 801: a query that was put before its servers had every server as a member

Found by the independent check of the promises, with the audit.

## How it showed

The [audit](../../docs/audit.md) put `max(temperature{site="z2"})` on a new cluster, before its metric was declared. It then had 300 members for a true 75, so a silent server in any other site widened it.
The same held for any query of series that was put before the servers. The answers were true, and the query was listed as `outdated`.

## The cause

No server had the label, so it was stored as a label of series. Only a label that was stored as the servers' and was later [withdrawn](bug-202-meaning-of-labels.md) kept out the servers whose own label failed its test.

## The fix

In a corrected query every label does. And a query is corrected once most servers have a label that it stored as one of series. A query that needs no correction keeps its terms, so a rolling upgrade is as before.

## The test

`members-of-an-early-query.test`, among the scripts of `QueryScriptsTest`, and the audit's cluster of relapses.

## What it cost

One correction of such a query when its servers come: a beat or two of answers, and an alert's `for` starts again.

## Its groups

If such a query was grouped by the label, its groups were groups of series, so a silent member widened them all. Now a label that every server has come to have divides its members, as in a query that is put later.
It stays one of series if that would make over 1,000 groups, since a query that is answered must not become unavailable. `QueryScriptsTest.aSilenceWidensOnlyItsOwnGroupOfAnEarlyQuery` shows it, and the way back when a server without the label joins.

## Attack

A review, by reading, looked for a server that is kept out although it has a series that passes. A server's own labels win over those of its series, each side of an `or` must agree, and a server without the label stays in. It found none.
