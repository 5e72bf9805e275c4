# Bug 861: one server without a label made a group usable with half of its servers missing

**Replaced** by [compiling each query once](../compiled-once.md).

Found in a review of the fixes of schemas and formulas.

## How it showed

Two of six servers had `env="prod"`, and two more had no such label. With one of the first two cut off, that group of `sum by (env) (requests) within 1 tolerate 25% missing` was usable, at 10 for a true 100.

## The cause

The fix of [202](bug-202-meaning-of-labels.md) reads the label from series, so all the groups had the whole fleet as their members, and the share was of that.
In `sum(requests{env="prod"})` the servers without the label diluted the share in the same way. The fix of [733](bug-733-diluted-tolerance.md) had covered only gauges.

## The fix

In a corrected query a share must also hold in each group, among the members that the group had as the query was put (`Dilution`). A group where it does not is judged without a tolerance,
and so is the claim that there are no other groups. The other groups stay usable.

## The test

`tolerance-beside-no-label.test`, among the scripts of `QueryScriptsTest`. It has a sum, an alert, a selector, a group that is missing altogether, and the recovery.
It also has a query that was [put before its servers](bug-801-members-of-an-early-query.md), and one that tests a label of series too. The fix at first took that label for a withdrawn one, and then checked nothing.

## What it cost

Such a query is evaluated twice while one of its groups lacks too many.

The groups still share their members. So while a label is withdrawn, one missing server widens every group, and a tolerance must hold over the whole query too.

**A further attack.** Scripts tried twelve shapes of query, with and without an unlabelled server: nested aggregates, rankings, ratios, renamed labels and other tests of the label. That server made none usable that was not so without it.
