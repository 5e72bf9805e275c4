# Bug 2005: a rule that was dropped as its file was renamed was never pruned

Found by an independent test of the first fixes to `leeway apply`.

**How it showed.** A later `--prune` left it running.

**Cause.** It stayed under the former name, which no command had any more.

**Fix.** It is moved to the file's new name, with the rules that stay.

**Test.** `ApplyRulesTest.rulesThatAreDroppedAsTheirFileIsRenamedCanBePrunedLater`.

**Cost.** One write for each such rule.
