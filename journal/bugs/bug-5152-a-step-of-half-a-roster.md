# Bug 5152: a restore stored a step of half a roster

Found by an independent test of the operator's tools. A window paged for a sum of 920 that had always been 20, since one step counted a server that was in maintenance.

**Cause.** Restored queries were dated from the restored roster's start, and their hidden queries from the write.

**Fix.** Both have the same date. A restore also replies only once its roster counts, so that a question just after it does not go by the old one.

**Cost.** A restore takes up to a beat longer.

**Test.** `RestoreTest.stepsKeepTheirDateAndNoneIsMadeBeforeTheRestoredRosterCounts`.
