# Bug 730: another server changed a plain aggregate from a gauge to series

Found in a review of the fixes of schemas and formulas.

## How it showed

A server had the gauge `inflight` at 15, made from an exporter's two series of that name. `max(inflight)` was bounded at 15, and at 10 once a server without the gauge had joined.

## The cause

The fix of [203](bug-203-gauge-hides-series.md) has such a query read as series, and in a query of series an input's series hide the gauge.

## The fix

A query of plain aggregates of declared metrics takes the gauge of every server that has one, however it is read. `SchemaChecker` marks such a query, its selectors get the matcher `__gauge__`,
and `GaugeSeries` then reads the gauge at the instant. That also holds for a query that was put before the metric was declared.

## The test

`hidden-gauge.test`, among the scripts of `QueryScriptsTest`, and `MixedFleetTest`.

## What it cost

Such a query shares no expression with others of the metric. Every series passes the matcher, so that a mixed fleet stays bounded during an upgrade, but an agent of version 5 still takes the series.

## The attack

A review followed the matcher from the query to the agent, and found no wrong value. Ten plain queries, with rankings, counts, averages, a formula and one between beats, ran on as a server with neither their gauge nor their label joined.
Those whose results were checked were right.

Such expressions could fill a server's 256 places, and crowd out queries of series ([860](bug-860-unlabelled-server-over-its-limit.md)).
