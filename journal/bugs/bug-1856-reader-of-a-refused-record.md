# Bug 1856: an alert that read a refused recording rule was clear for ever

Found by an independent test of the operator's tools.

**How it showed.** An alert for over 100 was clear at 950.

**Cause.** The refused rule left nothing in the cluster, so its name was taken for an exporter's.

**Fix.** It leaves a query with no series, which holds its source.

**Test.** `ApplyRulesTest.aLaterFileReadsARecordingRuleThatCannotRunByItself`.

**Cost.** One query for each such rule.
