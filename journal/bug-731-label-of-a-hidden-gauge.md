# Bug 731: other servers' labels choose between a gauge and series of its name

This bug is open.

## How it shows

A server has the gauge `inflight`, an exporter's series of that name with the label `code`, and no label `code` of its own. `sum(inflight{code!="500"})` is of its series while no server has that label,
and of its gauge if some server had it when the query was put. All three conditions must meet on one server. `HiddenGaugeTest.aQueryMeansTheSameIfItIsPutAfterThat` shows it, at 15 for a true 5.

## The cause

The documents promise both readings: a plain aggregate is of the gauge, and a label that no server has is looked for on series. The roster does not know which gauges are hidden.

## What was tried

[The fix of 730](bug-730-hidden-gauge.md) makes the meaning fixed for every server that has the labels which the query names. Two rules would fix it for the rest, and each does more harm than the bug:

- If the gauge always won, a stored `sum by (code) (inflight)` would silently become one group.
- If a server that lacks a label were always asked for its series, `sum(load{role="db"})` would be read as series wherever only some servers have a role. It would lose its estimates, and any silent server would open it.

A fix with neither cost needs agents to tell the roster which of their gauges are hidden, and so to enrol again whenever an input gains or loses such a metric.

## A second attempt

The first test could never have passed: it failed on the simulation's truth, which knows only the gauge, before it came to the bug. `HiddenGaugeTest` replaces it, and has a passing case beside the failing one.

The second rule above was then built, in four lines of `SchemaChecker` and `ServerPart`, and the new test passed. But in a fleet with no series at all, where one of three servers had no role,
`max(load{role!="db"}) > 500` was read as series, which the simulation's invariants refuse. Such a query has no notices, and one that is grouped by the label loses [the independence of its groups](bug-862-silent-server-without-the-label.md).
That would break promises in any fleet with an optional label, to mend a case that needs three coincidences on one server, so it was undone.

Two narrower rules were considered, and not built:

- To ask only whether the *selected* servers have the label leaves the bug wherever one of them does, and has the same cost for a site in which none does.
- To have a relay ask such a server whether series hide its gauge makes a query of gauges depend on every exporter, and misses the servers that `code="500"` does not select.

[The design for 810](bug-810-member-without-the-gauge.md#a-second-opinion) is still to be tried. With it, the rule that was built would apply only to servers whose gauge is hidden.
