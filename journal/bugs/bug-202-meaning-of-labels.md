# Bug 202: other servers decided what a query's labels meant

**Replaced** by [compiling each query once](../compiled-once.md).

Found by the reviews of the limits that the documents admitted and of security that examined bbc28c73.

## How it showed

Most servers had a label `code`. `sum(requests{site="a", code!="200"})` was bounded at 1,007 for a true 7, since the one server in site a lacked the label and its series had it.

## The cause

A majority of the whole roster decided, once, that a test could be taken out of the agents' expression. A server without the label then passed or failed with all its series.

## The fix

One rule mends this, [203](bug-203-gauge-hides-series.md) and [204](bug-204-put-before-the-servers.md). The stored schema is only the savings that were hoped for. A term's candidates are the servers that pass
its tests of the labels that they have, and `SchemaChecker` withdraws a saving while any candidate would make it wrong. A withdrawn test goes to the agents, and still keeps out the servers whose own label fails it.

The catalog corrects every query at each change of the roster. The correction follows from the stored text and the latest roster, so all coordinators agree on it, nothing is written, and stored queries
are covered. `Certifier` checks the query against the instant's own roster too, and gives no value if the two do not fit.

To count such a server as missing would have been simpler, but a mixed fleet would then never be bounded. To put the query again would have raced with its owner's writes.

## The test

`labels-of-other-servers.test` and `label-lacked-later.test`, among the scripts of `QueryScriptsTest`, and `SchemasTest`.

## What it cost

No format changed, and a fleet whose servers all have the gauges is read as before. Elsewhere:

- A corrected query has an expression of its own, and a server that lacks the label is a member of every such query. It can evaluate 256 expressions, and is missing from the rest.
- A quantile or a ranking that is grouped by a withdrawn label needs [a guard](bug-732-group-without-the-label.md).
- A correction costs a beat or two of answers, and the alert's history, as a restart of the coordinator does.
- While only some coordinators are upgraded, they split a corrected query differently, and it is widened.

## The attack

A review read the fix and wrote `MixedFleetTest`. Servers with a gauge, series, both or neither join, restart with other labels, lose gauges and leave, coordinators restart, and queries are put before and between
those changes. Every beat is held against a truth that knows only the query's text and the servers' data, and a healthy fleet must be bounded. It found these, and 200 seeds now pass:

- A server that had the gauge was excused from having the label, although series may hide its gauge. `sum(abs(inflight{code!="500"}))` was then bounded without the test. The end of `gauge-and-series-labels.test` shows it.
- A correction changed what a plain aggregate meant ([730](bug-730-hidden-gauge.md)). One corner of that was mended later ([731](bug-731-label-of-a-hidden-gauge.md)).
- One server without a label made grouped quantiles and rankings unavailable for good ([732](bug-732-group-without-the-label.md)).

`alert-outlasts-correction.test` shows that a correction does not release a silent server that is at fault.
An alert on each server changed the labels of its groups ([734](bug-734-alert-changes-its-groups.md)).

The review also gave `PromqlFuzzTest` mixed fleets for one run, and put its queries before some or all of the servers. Of 10,000 queries, 4,028 had values compared with Prometheus's, and none differed.
Three rankings named a gauge's server by `instance` alone, as documented.

The simulation had taken the product's word that a query was corrected, and then checked only its interval. It now requires a reason among the servers, and also judges `reported`, members, leaders, alerts and formulas.
Its truth no longer asks the schema which labels are the roster's.

## A second attack

Another review found that one server without a label [widened queries of other servers](bug-860-unlabelled-server-over-its-limit.md), [diluted their groups' tolerance](bug-861-diluted-groups.md),
and [stops grouped quantiles while it is silent](bug-862-silent-server-without-the-label.md).

From reading alone: a query that fits an agent's [limits](../../docs/series.md#limits) only without its withdrawn tests, as with a list of values of over 1,000 characters, is unavailable until the saving is restored.
A fleet of full size has not been run with all its queries corrected.

The same review read the checks that these fixes had changed. Those of a ratio, of the truth's members and labels, the planted bug and the expected text of a term are as strict as before.
That of a query which is read as series was weaker than those of a query of gauges. It took any server's lack of a gauge for a reason, let members be counted twice, and ignored the tolerance. `GaugesAsSeries` now checks all three.

**Test today.** A query is now [compiled once](../compiled-once.md), with no schema of the fleet. The nearest is `QueryScriptsTest`.
