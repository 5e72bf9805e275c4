# Bug 2078: a reader flips between two versions of a recording rule

**Open.** If an edit of a recording rule is refused, its readers in other files get the new version when its file is applied, and the old one when theirs is. Each flip is an edit, which can end a dead server's page. Apply the files together, or undo the edit.

Found by an independent test of the fixes to rule files.

**Cause.** `RulePlan` writes readers from its own refused rule, while the catalog keeps the old source.

**Test.** The marked `ApplyRulesTest.aReaderKeepsToOneVersionOfARecordingRuleWhoseEditWasRefused`.
