# Bug 2074: applying an unchanged file after the upgrade ended pages

Found by an independent test of the fixes to rule files.

**How it showed.** A dead culprit's page ended for good, and a live one's for its whole `for`.

**Cause.** The fixes of 1855 and 1862 spelled readers of recorded names anew, and the cluster took that for an edit.

**Fix.** A reader gains `or NAME` only if servers give the name. An unchanged alert keeps its earlier spelling of a recorded number.

**Test.** `ApplyRulesTest.anUnchangedReaderOfAConstantKeepsItsEarlierSpelling` and `aRecordedComparisonPagesNobodyAndIsReadByALaterFile`.

**Cost.** More of 1855 is open. A reader whose meaning is corrected, as one of an exported name is, still counts as edited, once.
