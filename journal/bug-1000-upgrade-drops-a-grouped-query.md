# Bug 1000: an upgrade from version 5 deleted a query that was grouped by server

Found by a tester of the operator's tools, with real processes.

**How it showed.** Ten of 1,050 servers had a gauge, and `max by (instance) (gpu_temp) > 90` was acknowledged at bbc28c73. After a rolling upgrade with no fault, the query was gone.

**Cause.** Since the fix of [900](bug-900-series-not-yet-on-the-roster.md), a server of version 5 may have any metric. The put was still in the log, and its replay counted 1,050 groups and refused it.

**Fix.** A put is judged by the groups of the servers that are known to have its metrics, which is the rule of version 5 (`Grouping.hasTooManyKnownGroups`).

**Test.** `CatalogUpgradeTest.serversThatOnlyMayHaveAGaugeDoNotCountAgainstTheGroupsOfAPut`.

**Cost.** None.
