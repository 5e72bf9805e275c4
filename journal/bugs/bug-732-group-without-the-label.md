# Bug 732: one server without a label stopped grouped quantiles and rankings

Found in a review of the fixes of schemas and formulas.

## How it showed

`quantile by (env) (0.5, requests)` was unavailable for as long as any server lacked the label `env`, although no series had it and nobody was missing.

## The cause

The fix of [202](bug-202-meaning-of-labels.md) reads such a label from series, and a quantile or a ranking cannot be grouped by a label of series.

## The fix

The label goes on dividing the members, and the query gains a guard: a term that counts, by that label, the series of the servers that lack it. `Certifier` answers while the guard shows that none has the label.

## The test

`group-without-the-label.test`, among the scripts of `QueryScriptsTest`, and `MixedFleetTest`.

## What it cost

A term for each group, which has members only in the group with the empty value. While a server without the label is missing, its series could be in any group, so the whole query is unavailable.

## The attack

Nine grouped quantiles, rankings, ratios and alerts ran for 70 beats while values and the number of series changed, and a series had the label for one beat and then for two.
Each was bounded or decided at every beat but those three and, for some, its first. So no filter hides a series from the guard, or keeps it failing.

A silent server without the label was not named, and no tolerance covers it ([862](bug-862-silent-server-without-the-label.md)).
