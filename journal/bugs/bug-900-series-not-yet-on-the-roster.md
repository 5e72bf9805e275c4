# Bug 900: series of a gauge's name counted only once the roster had heard of them

**Replaced** by [compiling each query once](../compiled-once.md), which also mends what is called open below.

Found while mending bug 810.

It is what [the fix of 810](bug-810-member-without-the-gauge.md) left of [203](bug-203-gauge-hides-series.md). A part is open.

## How it showed

One server has the gauge `gpu`, and another's exporter shows its first series of that name, or has some when the metric is declared. `sum(gpu)` was bounded without them, and counted that server in `excluded`:

- until its application was in the catalog, which takes long if it is lost, or if thousands apply at once;
- for as long as two agents claimed its id;
- for as long as its agent, its relay or the catalog was of version 5;
- for as long as it was cut off.

## The cause

A query of gauges takes its members from the roster, and the roster was taken to know every server's series.

## The fix

- **A relay says what the roster lacks.** Each digest names the sources that have told of series which their assignment does not list (`NewSeries`), and the zone's owner passes that to every coordinator.
  A query that those series would count in is unavailable as `warming_up` until the catalog has them (`SeriesOnTheirWay`). A query that cannot select the server, or takes its gauge, is answered as before.
- **A query waits for each zone in which it selects a server,** though it may have no member there, and polls it between beats. It waits until the instant's evidence is due, and a zone that is silent then widens nothing.
- **Twins may add to their id's series,** though they may still not relabel it.

## The test

`SeriesOfAGaugeTest` loses the applications, delays and kills a zone without members, adds a twin, and upgrades an agent.

## What it cost

- Version 6 has a list in digests and partials, which takes one byte while it is empty. A relay looks at each source for each digest.
- A query of gauges that excludes servers is as slow as the slowest of their zones, and up to about a second old while one of those is dead.
- A query is unavailable, whatever it tolerates, while a relay has such news for it.

## What is left

- **Version 5 tells of no series,** so a server's count only once its agent, its relay and the catalog are upgraded (`theSeriesOfAnAgentOfVersion5Count`). Until then the query is read as version 5 reads it.
  To take each such server to have series of any metric was tried, and undone, since it caused the worse bugs [975](bug-975-late-reply-makes-a-member.md) and [1021](bug-1021-upgrade-reads-gauges-as-series.md).
- An exporter that has never been read has had no series.
- **A server that is cut off,** alone or with its zone, from before its first such series, or from before the declaration (`seriesThatAppearWhileTheirServerIsCutOffAreMissed`).

## Why the last cannot be mended

A server that never had the gauge is promised to be no member even while it is silent, so the sum must be bounded if the server that is cut off has no such series. No process but its own agent can tell that history from the one above.
To widen both is bug 810. The same is true of a server that gains the gauge itself while it is cut off: members are what the roster says.

A review agreed. It considered missing only the silent servers that have inputs, which would leave a healthy fleet bounded. But that breaks the same promise for every server with an exporter, so the two promises cannot both be kept here.

## A server that reaches only the standby

Found by a second review, by reading. Such a server ([1072](bug-1072-only-the-standby-hears.md)) was heard, but was never asked about its series, so sums were bounded without it for good.

**Fix.** Once an agent has said hello for two leases, the standby sends it the declared metrics once a lease, and passes on its reply. The owner adds those series to the server's entry if that describes the agent, and changes nothing else.
For the first two leases the server is like one that is cut off. To ask sooner would send the list to a whole zone at each failover.

**Test.** `OverheardServerTest.oneThatHasSeriesInPlaceOfTheGaugeIsMissingUntilItsPathIsMended` failed before. A stranded server without such series is still no member.

**Cost.** The list and one reply each lease, for each stranded agent.

## What is left to try

That review agrees with the argument above for series that first appear while their server is cut off, and for processes of version 5, which cannot be changed. It does not cover **series that a server had before it was cut off, of a metric that is declared afterwards**
(`seriesOfAServerThatIsCutOffBeforeTheirMetricIsDeclaredAreMissed`). Its agent could have told of them, and did not only because it is asked about declared names alone. Two fixes were weighed, and neither has been built.

- **Each agent tells all its names, or a filter of them, and the roster keeps that.** An input may have two million characters of names, and a filter that seldom errs takes some bytes for each name. That needs a transfer in pieces with acknowledgements,
  and room for each server in the catalog, in backups and in the limits of a zone. Each new name of any exporter would also be a write to the catalog.
- **A server that has inputs is missing from a new metric's queries until it has been heard about it.** That needs one bit for each server. But a dead server that has any exporter would then widen the queries of a gauge that it never had, which is bug 810 again.

## A review of the argument

It had a second independent review. **It is sound for series that first appear behind a cut, and for version 5.** For a metric that is declared afterwards, the first fix above is left to try: it is costly, and breaks no promise. The second breaks one.
A standby could also ask before two leases have passed, if it limited how many agents it asks at once. That would shorten the wait of a lone stranded server, and send no list to a whole zone.
