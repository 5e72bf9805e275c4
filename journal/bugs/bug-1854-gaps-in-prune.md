# Bug 1854: an emptied file was pruned without force, and a manifest replaced a rule

Found by an independent test of the operator's tools.

**How it showed.** Rules were lost with exit code 0.

**Cause.** Rules were counted for a whole named set, and a manifest did not look at whose query it replaced.

**Fix.** Each real file is checked, and a query with a rule's id is refused.

**Test.** `ApplyRulesTest.anEmptiedFileOfANamedSetPrunesNothingUnlessForced`.

**Cost.** A named set with an empty file needs `--force` for any pruning.
