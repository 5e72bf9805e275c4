# Bug 731: other servers' labels choose between a gauge and series of its name

This bug is open.

## How it shows

A server has the gauge `inflight`, an exporter's series of that name with the label `code`, and no label `code` of its own. `sum(inflight{code!="500"})` is of its series while no server has that label,
and of its gauge if some server had it when the query was put. All three conditions must meet on one server. `QueryScriptsTest.aLabelMeansTheSameToAServerThatHasBothAGaugeAndSeries` shows it.

## The cause

The documents promise both readings: a plain aggregate is of the gauge, and a label that no server has is looked for on series. The roster does not know which gauges are hidden.

## What was tried

[The fix of 730](bug-730-hidden-gauge.md) makes the meaning fixed for every server that has the labels which the query names. Two rules would fix it for the rest, and each does more harm than the bug:

- If the gauge always won, a stored `sum by (code) (inflight)` would silently become one group.
- If a server that lacks a label were always asked for its series, `sum(load{role="db"})` would be read as series wherever only some servers have a role. It would lose its estimates, and any silent server would open it.

A fix with neither cost needs agents to tell the roster which of their gauges are hidden, and so to enrol again whenever an input gains or loses such a metric.
