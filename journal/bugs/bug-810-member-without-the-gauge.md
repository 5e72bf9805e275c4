# Bug 810: a server that never had a gauge counted as a member of its queries

**Replaced** by [compiling each query once](../compiled-once.md).

Found by the independent check of the promises, with its record of real clients.

It made answers more cautious than was promised, and none wrong.

## How it showed

In every record of a real cluster in which only some servers had the gauge `h`, `sum(h{site="a"})` had 9 members where 4 were promised, and the silence of any of the other five widened it.
`sum(h) by (pool) / sum(den) by (pool)` had no group for a pool in which no server had `h`, where it had been 0.
A widened answer of `sum(h{pool="p0"}) by (site)` left out a site whose only server with `h` was silent, although it named that server as missing.

The promise was that such a server is no member, even while it is silent, and is counted in `excluded`.

## The cause

The fix of [203](bug-203-gauge-hides-series.md). The roster said which gauges a server has, but not which series, so only a server's own report showed that it had no series of the gauge's name.

## The fix

The roster lists the declared metrics that each server has had as series, and **a query of gauges has the servers that the roster lists with its metric, in either form.** Only a server that is listed with series withdraws a saving of such a query.

- A relay sends the declared names to each agent that has inputs (`DeclaredMetrics`). The agent says at once which it has, and every report repeats that (`DeclaredSeries`), so nothing is acknowledged.
- The relay applies for the server again. The roster keeps each name until the server is retired, as it keeps a lost gauge, so a restart or a failed exporter cannot shrink a sum.
- The names are not in the fingerprint, so they cost no other query an answer, and relays of version 5 agree with the roster as before.
- From when the catalog has the name until it counts, the server is a missing member, as any applicant is.

A query that was put as one of series keeps every selected server as a member. Otherwise to declare a metric could take a silent server out of a sum.

To presume that a server has such series until it denies them was considered. Then each declaration would enrol the whole fleet again, each new server would have its queries read as series for a moment, and a server that is dead would stay a member.

## The test

`members-of-a-rare-metric.test` and two cases in `QueryScriptsTest`, and `SeriesOfAGaugeTest`, which loses the new messages, fills the list of metrics, and puts a query together with its metric.
The simulation and the audit again demand that such a server is no member, and the planted bug of that is back.

## What it cost

Two datagrams and a field in reports, assignments, members and backups, all in version 6. A report grows by one byte, or by about seven if its agent has inputs. A server enrols again once for each name that it gains.
Series that the roster had not heard of were left out, which is [900](bug-900-series-not-yet-on-the-roster.md).

## The attack

The work on it found two ways to lose the news, and both are mended and tested. A report that goes in pieces is written in the oldest version, so the pieces now carry it. An input with more names than it has room for is now taken to have had any metric.
The scripts of 201 to 205 and 220 still show no bug on real processes. The audit had found that a refused agent with no labels and no gauges widened the queries of other zones, and no longer does.

A review then found that twins never passed on their series, and mended that and most of [900](bug-900-series-not-yet-on-the-roster.md). The script of 214 shows no bug.
