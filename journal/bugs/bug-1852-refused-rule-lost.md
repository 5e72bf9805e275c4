# Bug 1852: a rule that could not run lost its earlier version

Found by an independent test of the operator's tools.

**How it showed.** A critical alert was overwritten by a warning of its name, while the command said that it stayed.

**Cause.** Rules were paired with queries by their translations, and a refused rule has none.

**Fix.** `RuleIds` pairs them by what the file says. A refused rule keeps every unpaired query of its name. At first a namesake with its old expression, but other labels or another `for`, still overwrote it. An independent test of the fix found that, and `isKeptFrom` now covers it.

**Test.** `ApplyRulesTest.aRuleThatCannotRunKeepsItsEarlierVersionWhateverItsNamesakesDo` and `aNamesakeWithItsOldExpressionDoesNotReplaceARuleThatCannotRun`.

**Cost.** A dropped namesake is pruned only once the refused rule can run.
