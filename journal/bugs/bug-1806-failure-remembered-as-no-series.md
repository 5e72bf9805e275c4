# Bug 1806: an exporter's failure at the start was remembered as a time with no series

Found by an independent test of the agent's inputs.

**How it showed.** For 30 s after `nginx_up 0` ended, `sum(x offset 30s)` was bounded at 100 for 200.

**Cause.** The page recorded no series of metrics that it had never had, and the feed that kept them unknown left no trace.

**Fix.** That feed leaves a `Loss` when it closes. Windows that reach back to one are unknown, also after a clean restart.

**Test.** `ExporterHealthTest.aFailureAtTheStartIsNotRememberedAsATimeWithNoSeries`.

**Cost.** After a part that had never worked recovers or goes, its metrics' windows fill again, however short the failure was.
