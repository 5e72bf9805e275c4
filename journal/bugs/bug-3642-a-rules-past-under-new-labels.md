# Bug 3642: a recorded name gave one rule's past the labels of another

Found on real processes, by replacing one of two rules of a name.

**How it showed.** `job:req:sum{app="one"}` was 2 until the edit, which was the value of the former rule for `app="two"`. There was no warning.

**Cause.** `leeway apply` passes an id from one rule to another, and a read gave every row the labels of the rule that has the id now.

**Fix.** A rule that adds labels gives nothing from before its present expression, and a warning says where those values are. Also, a series that passed from a later id to an earlier one
lost the values of the later, since each rule could only append. The rules' values are now merged.

**Tests.** `TimelineTest.aRecordedNameDoesNotGiveAnEarlierRulesValuesThePresentOnesLabels` and `aSeriesThatPassesBetweenRulesOfOneNameKeepsAllItsValues`.

**Cost.** Such a rule's graph starts anew at each edit of its expression, and at a restore, where Prometheus's would go on. Storing the labels in each row would mend that, with a new version of the files.
