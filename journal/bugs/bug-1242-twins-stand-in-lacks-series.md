# Bug 1242: a twin's stand-in lacked its server's series

**How it showed.** Found by a test of the coordinators, with real processes. A server had a declared metric as an input's series. It was relabelled while it reached only the standby, or called with a new key after a restore.
Its stand-in was in `excluded`, so the sum of its new pool was bounded without it, and an alert was clear.

**Cause.** Such a stand-in is made from a hello, which names no series.

**Fix.** A twin in its source's own zone may be the same server, so its stand-in starts with the series and the gauges that the source's entry has or had.

**Test.** `TwinsMetricsTest`, whose first case fails without the fix.

**Cost.** A twin that really is another server is also missing from the queries of its namesake's metrics. Series that the entry lacks are bug 900's.

The original script of the standby now finds the stand-in missing, and the alert unknown. That of the restore was not run again.

**Test today.** [Runs](../who-counts.md) have replaced stand-ins and applications, and their tests. The nearest is `SharedIdTest.aCloneOfARunningAgentIsATwin`.
