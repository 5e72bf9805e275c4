# Bug 1000: an upgrade from version 5 deleted a query that was grouped by server

Found by a test of the operator's tools, with real processes.

**How it showed.** Ten of 1,050 servers had a gauge, and `max by (instance) (gpu_temp) > 90` was acknowledged at bbc28c73. After a rolling upgrade with no fault, the query was gone.

**Cause.** Since the fix of [900](bug-900-series-not-yet-on-the-roster.md), a server of version 5 was taken to have any metric. The put was still in the log, and its replay counted 1,050 groups and refused it.

**Fix.** At first a put was judged only by the servers that were known to have its metrics. That went when the cause itself was undone, with [1021](bug-1021-upgrade-reads-gauges-as-series.md).

**Test.** `CatalogUpgradeTest.serversOfVersion5WithoutAGaugeDoNotCountAgainstTheGroupsOfAPut`.

**Cost.** None.

**Test today.** An old catalog is [now converted](../one-version.md), and this case has no test of its own. The nearest is `StoredDataTest.itsCatalogOpensWholeAndStaysSoThroughARestart`.
