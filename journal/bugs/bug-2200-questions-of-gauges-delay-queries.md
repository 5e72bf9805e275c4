# Bug 2200: costly questions of gauges delayed a standing query on agents

Found by reading the code, while mending bug 1642.

**How it showed.** After 20 costly questions over a gauge, a modest new standing expression was reported as `TOO_MUCH_WORK`.

**Cause.** An agent evaluates the present values of gauges in a store of their own, which was not told which expressions are only questions.

**Fix.** `GaugesAtInstant` passes that on.

**Test.** `ExpressionReporterTest.costlyQuestionsOfGaugesDoNotDelayAStandingExpression`.

**Cost.** None.
