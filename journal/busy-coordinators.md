# Busy coordinators

Every collapse of [the million](a-million-living-servers.md) and of [living series](living-series-in-real-processes.md) went the same way. A coordinator's one thread was held for a second or more, the coordinator stood down, its clients and zones moved to others that were as busy, and none recovered.
This entry is about what set that off and what fed it. It comes from the profiles and logs of those runs.

## What set it off

**The first queries of a million servers.** A roster builds its indexes when they are first asked for. In the first 8 s of the fourth run, that was about 3 s of each coordinator's thread: one pass over every server for each label, each metric and the labels' names.
Those passes now use every core. In `LargeCatalogTest` at a million servers, the first 30 queries took 1.9 s with no pool of threads, and 1.2 s on four busy cores (one run each).
We did not build the indexes ahead of time, since that of a label such as a host's name would take hundreds of megabytes, and may never be used.

**Each put about one customer searched the whole fleet.** An index is not kept for a label that no server has, since clients can make up names. So it was built, found empty and dropped at every such put: 11 ms at 60,000 servers, and 30% of the thread while 1,000 alerts were put.
The roster already knows its labels' names, and is now asked first.

**Each put added up a million counts,** to tell how many servers have an id, for its warnings. That was off the thread, but under one lock. There is now a running total, which follows only the members that changed.

Two smaller ones were mended and not timed by themselves. Finding a query's groups looked at every member, where a whole zone is usually in one group (6% while queries were put).
`FillingWindows` searched for each warming member in each draft (8 to 13% while windows filled).

## What fed it

**Far coordinators did not share their queries.** Where two passes of probes do not fit, each [answered every query with a member in its zones](sharing-the-queries.md#what-failed). Pools and customers are everywhere, so that is most queries.
With 60,000 living series on `planet`'s links, each of 16 coordinators spent 1.5 s a beat, 47% of it on answers and early probes and only 6% on digests. The rule now holds only up to 500 queries, where it is cheap.

| replay with `--planet`, one run each | before | after |
| --- | --- | --- |
| 8,000 gauges, 1,500 queries, seed 44002: bounded; reports; age p99 | 99.94%; 3.47%; 0.35 s | 99.93%; 3.37%; 0.35 s |
| 2,000 living series, 600 queries, seed 44003: usable; reports; age p99 | 99.06%; 7.90%; 0.28 s | 99.09%; 6.89%; 0.33 s |

We had planned one answering coordinator for each region, or following only the queries that had lately been probed. Neither was needed, since nothing was lost without them.

**Standing down for a reply that had not been read.** A confirmation of the catalog was overdue after 550 ms, even if the thread had been at other work all that time. The fourth run of the million had 416 such stand-downs.
A coordinator whose poll has just been late now waits until the check itself fails, after 2 s. No answer's truth rests on this, since each instant has a confirmation of its own. The cost is that one which is overloaded and also cut off says so up to 1.5 s later.

**Clients left a coordinator that was only busy.** Their heartbeat waited behind every entry of the log and every request, and after 0.8 s they dialled another, with a TLS handshake and a new subscription.
The last status is now repeated for up to 3 s, but only while the thread is seen to take steps. One that is stuck still falls silent at once.

## What is left

With 7,000 living series and 3,000 queries on two coordinators (seed 44004), no part of the thread is over a quarter: drafting answers is 23% of it, summarising terms 12%, reading digests 12% and planning 11%. No one method is over 2%.

In the replay above, the answers that were not usable were mostly those with a server whose reading began within its clock's doubt of the beat. Its rate then spans two samples, which differ widely for a whole window after a surge.
The same servers are hit at every beat, since the bench reads its series exactly once a beat.
