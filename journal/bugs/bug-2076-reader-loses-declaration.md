# Bug 2076: a reader of a recorded name lost its metric's declaration

**Partly open.** If a rule records a declared metric under an undeclared name that servers also give, its readers lose the declared range, and `id` no longer selects a server in them. Give recording rules names that no server uses.

Found by an independent test of the fixes to rule files.

**How it showed.** `busy{id="s1"} > 90` was clear at 99, and a sum that had to fire was unknown.

**Cause.** The fix of 1855 added `or NAME`, an undeclared metric, to readers of names with no colon.

**Fix.** That is undone, unless servers are seen to give the name.

**Test.** `ApplyRulesTest.aReaderThatTestsAnIdGainsNoUndeclaredMetric`, and the marked `aReaderOfAnExportedNameStillSelectsAServerByItsId`.

**Cost.** More of 1855 is open.
