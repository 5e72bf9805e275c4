# Queries that differ in one label's value share a term

**Problem.** `sum(rate(bytes{customer="c"}[1m])) > x` was one expression on every server for each customer. A server may have 256, so of 1,000 such alerts most were refused, and so was every query that came after them.

## Options

They were argued from counts, and only the last was built.

| option | why not |
| --- | --- |
| Agents evaluate one keyed expression, and each query keeps its own term and subjects. | 1,000 terms in 250 zones are 250,000 subjects, nearly as many as all the others. Each would be changed by every join, and be a report whenever it moved. |
| The wanted values are part of the shared term. | Every put or deletion would replace the term, and cost all the others a beat. A deletion has no date in the catalog, so coordinators could not agree when. |
| The values are hashed into a few fixed expressions. | It is stable, but a lone query would have a server report an eighth of its keys. |
| Every equality becomes a key. | `mode="idle"` would lose its own filters, and `path="/x"` would pass the limit on keys. |
| The shared term is of all servers. | A server with the label `customer="d"` would be a member of every other customer's query. |
| Sharing stops once any server has the label. | One server could then put a thousand alerts over the limit. |
| **The shared term is of the servers that lack the label, and each query picks a key.** | |

A query whose value some server has as a label uses its own term in that roster, as a new group would. A run with that label that the roster does not yet describe is added as a guest. So the members are always those of the query as written.

Whether a query shares is decided when it is put, and stored with its text. A rule that counted the standing queries at every change would have moved eight queries to another term whenever the ninth came or went.

A shared term has no filters. With some hundreds of keys in a zone one would leave its filter at nearly every beat, and a group is one report however many of its cells moved. It therefore needs no probes.

**Two mistakes.** A server with over 500 customers could not report the shared expression, though it had served each query's own. Its relay now [asks it for the wanted keys](flat-relay.md).
And a shared term at first had the same subjects as a plain `sum by (customer)`, so one such question ended that narrowing, and left 252 standing queries unusable. It now has its own.

## Result

In a replay of `--series --living --sources 2000 --queries 2000 --seconds 80 --seed 77`, all 400 customers' alerts were accepted and 100% usable, with no offence.

## Not shared

Queries with `by`, histograms, rankings, and inner expressions that join or relabel series. Their keys would multiply, and a listing can ask only for whole keys.
