# Bug 2075: a question of an exported metric was refused once a rule recorded its name

Found by an independent test of the fixes to rule files.

**How it showed.** `sum(mem_bytes)` got 400, though two servers gave it.

**Cause.** The fix of 1878 refused every recorded name.

**Fix.** It is undone for names with no colon, which are those that exporters use.

**Test.** `ApiTest.aRecordingRuleLeavesAnExportersNameOpenToQuestions`.

**Cost.** Bug 1878 is open for those names. A recorded name with a colon is refused even if servers give it.
