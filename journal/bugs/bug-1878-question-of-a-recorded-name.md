# Bug 1878: a question of a recorded name was a successful 0

Found by an independent test of rule files.

**How it showed.** `sum(recorded) or vector(0)` gave 0 for 40, with no warning.

**Cause.** Only `apply` knew recorded names, so a question looked for series that no server has.

**Fix.** `Asker` refuses a question that names a loaded recording rule, and says what to ask. A warning was rejected, since an autoscaler would not read it.

**Test.** `ApiTest.aQuestionOfARecordedNameIsRefused`.

**Cost.** Series that servers give under a recorded name cannot be asked about either, since they are only part of that name.
