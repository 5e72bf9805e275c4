# Bug 1841: a range is assumed of series that were never compared with it

Found by an independent test with real processes: `max(raw) > 2000` was [100, 1000] and clear, for a true 5,000.

**Cause.** `OutlierRegistry.heard` took a server to be checked even if nothing was asked of it, and a new server started without marks.

**Fix.** At each beat a zone's owner marks every server that reports while no query compares its series with an end of the range (`ComparedSeries`).
An expression compares them only with the ends on which its own range rests, so a sum or a rate is no check of a maximum. The mark is cleared by a tally of one that does.
Marks of breaches are now written ahead of these.

**Choice.** Marking each server at its enrolment would make alerts on series unknown at every join. It would also miss the servers of an existing catalog, and those whose query is deleted.

**Tests.** `UncheckedRangeTest.seriesThatNoQueryAskedForMayBeOutside` and the four after it.

**Cost.** A server that went missing while nothing compared its series is open on that side until it is heard or retired. The first query that compares a metric, and the deletion of the last,
each cost one write for every 300 of its servers. A silent zone with such marks has its members listed one by one.

**That was not enough.** A mark is of a metric, so `max(temp{disk="a"})` vouched for the other disks too. The fix of [bug 2440](bug-2440-blind-query-vouches-for-a-range.md) mends that.
