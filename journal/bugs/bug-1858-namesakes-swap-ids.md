# Bug 1858: a new bound swapped the ids of namesakes

Found by an independent test of the operator's tools.

**How it showed.** A page ended.

**Cause.** Texts were compared with their bounds.

**Fix.** As for [1852](bug-1852-refused-rule-lost.md).

**Test.** `ApplyRulesTest.aNewBoundKeepsTheIdsOfNamesakes`.

**Cost.** None.
