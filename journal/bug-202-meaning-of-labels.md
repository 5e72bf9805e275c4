# Bug 202: other servers decided what a query's labels meant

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
- A quantile or a ranking that is grouped by a withdrawn label is unavailable.
- A correction costs a beat or two of answers, and the alert's history, as a restart of the coordinator does.
- While only some coordinators are upgraded, they split a corrected query differently, and it is widened.
