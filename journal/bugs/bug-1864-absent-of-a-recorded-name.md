# Bug 1864: `absent` of a recorded name lost its labels

Found by an independent test of rule files.

**How it showed.** Two pages, for two jobs, became one that named neither.

**Cause.** `absent` takes its labels from a selector, and the selector had been replaced by the rule's expression.

**Fix.** `RecordedRules.absence` gives it the labels of the selector as written. It also hides those of a recorded selector, which Prometheus would not give.

**Test.** `RecordedRulesTest.anAbsenceHasTheLabelsThatItsReaderNames`.

**Cost.** Such a rule is written again at the next `apply`.
