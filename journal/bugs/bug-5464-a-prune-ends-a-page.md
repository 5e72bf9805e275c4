# Bug 5464: a prune of a cut file ended a page

Found by a review of admitted faults, and shown by an independent test of the disks. A rule file lost its last rule, which was paging. `apply --prune` warned, exited with 0, and ended the page.

**Cause.** [Bug 1605](bug-1605-prune-from-a-short-file.md) left a small loss to pass for an edit.

**Fix.** What applying the whole file again would not bring back needs `--force`: an open page, or the steps of a window of over a day that no other query reads (`PruneLosses`).
Shorter windows are left out, since every long rate has one, and a pipeline that always gives `--force` has no guard at all. A quiet rule at a file's end is still pruned.

**Cost.** Deleting a noisy alert while it pages needs `--force`.

**Tests.** `ApplyCommandTest.pruningAnAlertThatIsPagingNeedsForceAndIsWarnedOf` and `ApplyRulesTest.theLastReaderOfAMonthsStepsIsPrunedOnlyByForce`.
