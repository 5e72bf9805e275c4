# Bug 900: series of a gauge's name count only once the roster has heard of them

This bug is open. It is what [the fix of 810](bug-810-member-without-the-gauge.md) leaves of [203](bug-203-gauge-hides-series.md).

## How it shows

One server has the gauge `gpu`. Another is cut off, and then its exporter shows its first series of that name. `sum(gpu)` is bounded without them, and counts that server in `excluded`, until it is heard again.
`SeriesOfAGaugeTest.seriesThatAppearWhileTheirServerIsCutOffAreMissed` shows it. The same holds if the metric is declared while the server is cut off, and for the trip that the news takes from a healthy agent to the catalog.
If thousands of servers have such series when the metric is declared, that lasts until all have enrolled again. An exporter that has never been read has had no series.

An agent or a relay of version 5 passes on no such news, and a catalog of version 5 keeps none. Until they are upgraded, such series are left out as they were in that release.

## Why the rest cannot be mended

A server that never had the gauge is promised to be no member even while it is silent, so the sum must be bounded if the server that is cut off has no such series. No process but its own agent can tell that history from the one above.
To widen both is bug 810. The same is true of a server that gains the gauge itself while it is cut off: members are what the roster says.
