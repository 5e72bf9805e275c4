# Bug 731: other servers' labels chose between a gauge and series of its name

Found in a review of the fixes of schemas and formulas.

## How it showed

A server has the gauge `inflight`, an exporter's series of that name with the label `code`, and no label `code` of its own. `sum(inflight{code!="500"})` was of its series while no server had that label,
and of its gauge if some server had it when the query was put. All three conditions must meet on one server. `HiddenGaugeTest.aQueryMeansTheSameIfItIsPutAfterThat` showed it, at 15 for a true 5.

## The cause

The documents promise both readings: a plain aggregate is of the gauge, and a label that no server has is looked for on series. The roster did not know which gauges are hidden.

## What was tried

If the gauge always won, a stored `sum by (code) (inflight)` would silently become one group. If every server that lacks a label were asked for its series, any fleet with an optional label would lose its estimates and notices. That was built, and undone.

## The fix

Since [the fix of 810](bug-810-member-without-the-gauge.md) the roster knows which gauges are hidden, so the second rule applies to those alone.
A plain aggregate takes a server's gauge if the server has every label that the query names, and otherwise its series. No other server has a say.

## The test

`HiddenGaugeTest`, and `MixedFleetTest`, whose servers no longer keep clear of the case. 200 of its seeds pass.

## What it cost

`sum(inflight{code="500"})` now gives the sum of such series, where it waited for servers with the label. Such a query is read as series.
