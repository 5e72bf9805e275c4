# Bug 1867: alerts on burn rates exceeded a limit that the manual did not give

Found by an independent test of rule files.

**How it showed.** An alert over four recorded ratios with four labels each had over 100 parts.

**Cause.** Each recorded label is a `label_replace`, which counted as five parts at each use.

**Fix.** One that sets a fixed label counts as one. Raising the limit was rejected, since it also bounds chains of costly patterns. The guide lists the limits.

**Test.** `ApplyRulesTest.anAlertOnBurnRatesLoadsOverRecordsWithManyLabels`, with nine labels.

**Cost.** Earlier releases cannot read such a query.
