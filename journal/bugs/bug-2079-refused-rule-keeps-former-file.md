# Bug 2079: a refused rule stays under its file's former name

**Open.** If an edited rule is refused as its file is renamed, the next `leeway apply` may be refused whole. Keep giving `--renamed-from` until that rule runs.

Found by an independent test of the fixes to rule files.

**Cause.** A refused rule's earlier version is not written, so it keeps the former name.

**Test.** The marked `ApplyRulesTest.aRefusedRuleGoesWithItsRenamedFile`.
