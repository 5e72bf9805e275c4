# Bug 2070: a recorded number matched every series

Found by a trial of a fix for bug 1855.

**How it showed.** With `r` recorded as 5, `c > on (site) group_left r` fired for seven series. In Prometheus it matches none.

**Cause.** The name was replaced by a plain number, though Prometheus records a series with no labels.

**Fix.** It is written as `vector(5)`, and as the number only where the two mean the same.

**Test.** Rows of `RecordedRulesTest.aReadersTestsMoveOntoTheMetricsThatGiveTheirLabels`, and `RandomRecordsTest`.

**Cost.** An alert such as `c > r`, which never fires in Prometheus, no longer fires here.
