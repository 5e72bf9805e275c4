# Bug 1862: a recorded constant passed every test of a label

Found by an independent test of rule files.

**How it showed.** The wrong threshold was used.

**Cause.** Tests were not applied to a plain number.

**Fix.** It passes only tests that accept an empty value.

**Test.** `ApplyRulesTest.aReaderThatCannotBeWrittenOutExactlyIsRefused`.

**Cost.** None.
