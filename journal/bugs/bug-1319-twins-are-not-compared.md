# Bug 1319: a value outside its range is overlooked while its server has a twin

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

Found by a test of the fix of 1313, with real processes.

This bug is open, and older than that fix.

**How it shows.** A server at 100 was replaced by a process at 5,000, in a metric declared up to 1,000, and the two ran together for 8 s. The sum was widened at [100, 1100], and an alert on it was clear, until two leases after the overlap.

**Cause.** A source with a twin is missing, and its relay drops the reports of both before it compares them with a range. So the range is assumed of a server whose relay has received a value outside it.

If the server also changes its labels, the fix of 1313 makes that begin one beat sooner in the queries of its new ones.

**What is left to try.** The relay could mark an outlier from a twin's report, and never clear a mark by one. That has not been built.

**Test.** `OutlierTest.aValueOutsideThatOnlyATwinReportsOpensTheRange` is expected to fail.
