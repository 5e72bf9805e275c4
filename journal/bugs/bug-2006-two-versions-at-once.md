# Bug 2006: two versions of one file kept undoing each other

Found by an independent test of the first fixes to `leeway apply`.

**How it showed.** Two commands overwrote the same rules for up to 100 rounds.

**Cause.** Each planned again until nothing differed, whoever had made it differ.

**Fix.** A command fails when it would have to repeat one of its own changes, unless that only follows a recording rule.

**Test.** `ApplyRulesTest.aCommandStopsOnceAnotherVersionOfItsFileHasReplacedItsWrite`.

**Cost.** Both commands may fail, and the wanted version must then be applied again.
