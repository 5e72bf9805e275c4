# Bug 1820: one page with `nginx_up 0` erased the record of metrics that no query named

Found by an independent test of the agent's inputs.

**How it showed.** A query over `[60s]` that was put 8 s later waited 61 s.

**Cause.** A withheld metric was taken for one that has no room, and was left out of the next reads.

**Fix.** It is not left out.

**Test.** `ExporterHealthTest.oneFailureOfAnExporterThatHasWorkedLeavesTheRecordOfItsMetrics`.

**Cost.** None.
