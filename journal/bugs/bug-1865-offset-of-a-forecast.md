# Bug 1865: an offset on a recorded forecast gave the present one

Found by an independent test of rule files.

**How it showed.** The wrong value was bounded.

**Cause.** `predict_linear` counts from the time of evaluation, which an offset on its metric does not move.

**Fix.** The reader is refused.

**Test.** `ApplyRulesTest.aReaderThatCannotBeWrittenOutExactlyIsRefused`.

**Cost.** Such a rule does not load.
