# Bug 734: an alert's groups changed their labels when a server joined

Found in a review of the fixes of schemas and formulas.

## How it showed

`max by (id) (load) > 500` was firing for `id="a"`. Once a server without the gauge had joined, that group was gone and `instance="a"` was firing, which to Alertmanager is another alert.

## The cause

The query was then [read as series](bug-203-gauge-hides-series.md), and agents judge a condition on each server's series. Such an answer lists only the offenders, by `instance`.

## The fix

`Splitter` decides whether agents judge a condition by the schema with which the query was put.

## The test

The end of `alert-outlasts-correction.test`, among the scripts of `QueryScriptsTest`.

## What it cost

Nothing.

## The attack

`max by (id, env) (load) > 500 for 4s` had the same groups and states after a server with neither the gauge nor the label had joined, after a restart of the coordinators, and while that server was silent. Nothing was found.
