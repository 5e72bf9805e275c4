# Bug 862: a missing server without a label stopped every group of a quantile

**Replaced** by [compiling each query once](../compiled-once.md), which also mends what is called open below.

Found in a review of the fixes of schemas and formulas.

It withheld answers, and made none wrong. A part is open.

## How it showed

One server lacks the label `env`, and is cut off. `quantile by (env) (0.5, requests) within 1 tolerate 1 missing` was then unavailable in every group, although that was within its tolerance.
`QueryScriptsTest.aToleranceCoversASilentServerWithoutTheLabel` shows it.

## The cause

The server's series may have the label, and so be in any group. [The guard](bug-732-group-without-the-label.md) could only stop the whole query.

## The fix

Such a server is a missing member of every group that its series could be in, with any values (`Guards`). The answer as a whole counts it once.
The query is still unavailable if the server's value has come and its guard's has not, since the value may then be in the wrong group.

Since [the fix of 810](bug-810-member-without-the-gauge.md), a query of gauges is not affected at all by a server that lacks the label and has no series of their names.

## The test

That case, and the end of `group-without-the-label.test`, which has a quantile, a ranking, alerts with and without a tolerance, and the recovery.

## What it cost

Each group is evaluated twice while such a server is missing.

## What is left

**This part is open.** Any other aggregate of series by such a label has groups of series, which share their members, so [any missing server widens them all](bug-861-diluted-groups.md#what-it-cost).
`QueryScriptsTest.aSilenceWidensOnlyItsOwnGroupBesideAServerWithoutTheLabel` shows it. To guard those too would keep their groups apart, but would make them unavailable wherever series do have the label, and there they are answered now.
A fix needs a group that has both the servers with its label and one key of the servers without it.
