# Bug 1860: a rule that moved to another file lost its id

Found by an independent test of the operator's tools.

**How it showed.** Its page ended.

**Cause.** Earlier versions were sought only under the rule's own file.

**Fix.** They are sought under all the command's files.

**Test.** `ApplyRulesTest.aRuleThatMovesToAnotherFileKeepsItsId`.

**Cost.** None.
