# Bug 2079: a refused rule stayed under its file's former name

Found by an independent test of the fixes to rule files.

**How it showed.** An edited rule was refused as its file was renamed, and the next `leeway apply` was refused whole.

**Cause.** A refused rule's earlier version was not written, so it kept the former name.

**Fix.** Every query that stays goes with its renamed file.

**Test.** `ApplyRulesTest.aRefusedRuleGoesWithItsRenamedFile`.

**Cost.** One more write.
