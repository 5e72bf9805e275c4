# Bug 1841: a range is assumed of series that were never compared with it

**Open.** If no query read a server's series before it went missing, they are assumed inside their declared range, so a widened answer can be wrong and an alert wrongly clear. Declare only ranges that series cannot leave, or keep a standing query of the metric.

Found by an independent test with real processes: `max(raw) > 2000` was [100, 1000] and clear, for a true 5,000.

**Cause.** `OutlierRegistry.heard` takes a server to be checked even if nothing was asked of it, and a new server starts without marks.

**What would mend it.** The catalog would have to record which ranges each server has been checked against, and not which it has not. No fix has been tried.

**Test.** `UncheckedRangeTest.seriesThatNoQueryAskedForMayBeOutside` is expected to fail.
