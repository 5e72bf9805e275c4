# Bug 2078: a reader flipped between two versions of a recording rule

Found by an independent test of the fixes to rule files.

**How it showed.** After a recording rule's edit was refused, its readers got the new version when its file was applied, and the old one when theirs was. Each flip could end a dead server's page.

**Cause.** `RulePlan` wrote readers from its own refused rule, while the catalog kept the old source.

**Fix.** The earlier query stays, and takes the new source. So readers mean what the files say, as they do when a new rule cannot run. To keep them on the old version would have made the result depend on the order of edits.

**Test.** `ApplyRulesTest.aReaderKeepsToOneVersionOfARecordingRuleWhoseEditWasRefused`.

**Cost.** One more write.
