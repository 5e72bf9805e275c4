# Bug 860: one server without a label widened healthy queries of other servers

Found in a review of the fixes of schemas and formulas.

## How it showed

There were 300 queries such as `sum(requests{rack="r7"})`. Once a server without a rack had joined, those that it had no room for were widened for good with `over_limit`, although none of its series had that label.
A new query that did select it was refused. And beside one server without the gauge `load`, 300 queries such as `count(load > 7)` left no room on any server for a query of series.

## The cause

The fix of [202](bug-202-meaning-of-labels.md) gives each corrected query an expression of its own, and makes such a server a member of them all. A server can have 256 expressions.

## The fix

A corrected selector is marked, and a relay orders its expression only after those that were admitted. So admission counts each query as it was put.

If a server has no room for all the corrected ones, the relay first orders their *screens*, such as `group(requests{rack!=""})`. An expression has no series while its screen has none,
so a report that shows an empty screen answers them all. Otherwise the server is missing from those that it does not evaluate, as before.

## The test

`UnlabelledServerTest`, all five cases of which failed, and `ScreensTest`.

## What it cost

Expressions have a new matcher, `__withdrawn__`, which every series passes. A relay of version 5 ignores it.

The limit still widens corrected queries if more than 256 different ones truly select one server, as with 300 thresholds of a count, or 300 tests such as `rack!="r7"`.
They are bounded again once every server has the gauge and the label. Since [the fix of 810](bug-810-member-without-the-gauge.md), only a server with series of a gauge's name has its queries corrected.

A further review, by reading only, looked for an expression that has a series while its screen has none (`absent`, `absent_over_time`, `or`, `unless`, windows and offsets), and found none.
