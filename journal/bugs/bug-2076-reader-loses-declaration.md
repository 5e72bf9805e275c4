# Bug 2076: a reader of a recorded name lost its metric's declaration

Found by an independent test of the fixes to rule files.

**How it showed.** `busy{id="s1"} > 90` was clear at 99, and a sum that had to fire was unknown.

**Cause.** `id` is the server's only in a query whose metrics are all declared. The fix of 1855 added `or NAME`, which is undeclared. A reader's own undeclared metric did the same to a rule that was written into it.

**Fix.** The name is added only if servers give it. Wherever an expression of declared metrics comes to stand beside an undeclared one, its tests of `id` are written as tests of `instance`.
If it groups or matches by `id`, the reader is refused, since its labels would change. A sum with the name's real series is rightly open while a server is silent, since those have no range.

**Test.** `ApplyRulesTest`: `aReaderKeepsItsOwnMembersAndNamesWhatItWouldRead`, `aReaderOfAnExportedNameStillSelectsAServerByItsId` and `aRecordKeepsItsServerBesideItsReadersUndeclaredMetric`.

**Cost.** A command lists the metrics if a reader names `id`. A corrected reader counts as edited, once.
