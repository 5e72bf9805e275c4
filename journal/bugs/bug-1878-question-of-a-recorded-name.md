# Bug 1878: a question of a recorded name was a successful 0

Found by an independent test of rule files.

**How it showed.** `sum(recorded) or vector(0)` gave 0 for 40, with no warning.

**Cause.** Only `apply` knew recorded names, so a question looked for series that no server has.

**Fix.** `Asker` refuses a question that names a loaded recording rule, and says what to ask. A warning was rejected, since an autoscaler would not read it.
Refusing every such name caused bug 2075. So one with no colon is still asked if it is declared or some server has had it, and the answer is then of the servers' series.

**Test.** `ApiTest.aQuestionOfARecordedNameIsRefused` and `aQuestionOfARecordedNameWithNoColonIsRefused`.

**Cost.** A question of a name that is both recorded and exported takes one more. Series under a recorded name with a colon cannot be asked about.
