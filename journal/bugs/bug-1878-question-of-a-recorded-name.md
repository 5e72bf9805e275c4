# Bug 1878: a question of a recorded name was a successful 0

**Partly open.** A question of a recorded name with no colon finds only the series that servers give under it, with no warning. Put a colon in each recording rule's name, and ask the rule's expression.

Found by an independent test of rule files.

**How it showed.** `sum(recorded) or vector(0)` gave 0 for 40, with no warning.

**Cause.** Only `apply` knew recorded names, so a question looked for series that no server has.

**Fix.** `Asker` refuses a question that names a loaded recording rule with a colon, and says what to ask. A warning was rejected, since an autoscaler would not read it.

**Test.** `ApiTest.aQuestionOfARecordedNameIsRefused`, and the marked `aQuestionOfARecordedNameWithNoColonIsRefused`.

**Cost.** Series that servers give under such a name cannot be asked about either. Refusing names with no colon too caused bug 2075.
