# Bug 2460: a dead server counted as a holder of metrics that it had ceased to give

Shown on real processes by an independent test of the fix of [bug 2030](bug-2030-holders-that-were-never-seen.md).

**How it showed.** A server gave `leader`, stopped giving it, and later died. A new rule `absent(leader)` never fired, and a `max` of such a metric raised `LeewayAlertUnknown`.

**Cause.** Its `MetricList` had every name that its agent had ever read.

**Fix.** The list leaves out the names that an input's last whole scrape lacked, and is sent again when those change. A failed input keeps its names.

**Test.** `tolerance-of-a-metric-that-went.test`.

**Cost.** Names that come and go cost at most one datagram in 30 beats. So the list of such a server can be out of date by two minutes for each 250 names.
