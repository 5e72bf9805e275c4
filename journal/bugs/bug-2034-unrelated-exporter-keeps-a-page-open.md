# Bug 2034: an unrelated exporter that was down kept pages open

**Partly open.** While some exporter has been down since its agent started, `absent`, `or vector(0)` and rules such as `sum(errors{code="500"}) > 0` are unknown if no server has had their series since the query was put or its coordinator started. Name the `job` in the selector, or mend that exporter.

Found by an independent test of the fixes of bugs 1744 and 1749.

**How it showed.** One server of 22 had an exporter that had never answered. The page of `sum(errors{code="500"}) > 0` did not end when another server's errors did, and `absent(heartbeat)` did not fire.

**Cause.** An exporter that has never answered may have any series. `Holders` suspected it for good, even after it had seen a real holder drop the series.

**Fix.** Once a term has had series, the tolerance covers such an exporter. Until then it cannot be told from the only exporter of those series, which is bug 1744.

**Test.** `tolerance-of-an-unrelated-exporter.test`. `QueryScriptsTest.anUnrelatedExporterLeavesSeriesThatNeverExistedDecided` is expected to fail.

**Cost.** If that exporter is a second holder, `absent` fires when the first drops the series, as in Prometheus.
