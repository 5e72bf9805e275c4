# Bug 2440: a query that could not see a breach vouched for the range

Found by an independent test of the fix of [bug 1841](bug-1841-range-of-unasked-series.md), with real processes.

**How it showed.** A dead server last had series of 100 and 1,500, in a range of 0 to 1,000. `max(m) > 1200` was [100, 1000] and clear if the only standing query was
`min(m)`, `max(m < 500)`, an average or a difference. A `max` or a `sum` hid a breach below in the same way.

**Cause.** Any expression whose range rests on an end counted as a check of that end. But its own value can be inside while a series is outside.

**Fix.** Beside any expression that relies on an end, a relay asks the server for its highest or lowest series of the metric (`Extreme`), and compares that.
If a server answers the query but not that, as when another of its exporters is down, the digest says so and the server is marked as unchecked.
Only an extreme now lets a relay forget a breach.

**Other ways.** To count only an unfiltered `max` as a check would leave a lone filtered query without a range for ever. To remember which query had heard which server
would need a record for each pair. To have agents compare would do nothing for older agents.

**Tests.** `hidden-breaches.test`, `UncheckedRangeTest.seriesThatEveryQueryFilteredOutMayBeOutside` and the one after it.

**Cost.** A report has up to two more values for each declared metric that is read as series, and version 11's digest has one more field. There are no more reports.
A series outside the range now opens that side for a missing server even in a query that filters it out. Processor time was not measured.
