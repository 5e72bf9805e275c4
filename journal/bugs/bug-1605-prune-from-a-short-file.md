# Bug 1605: `apply --prune` on a file that was cut short deleted the rest

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-see) now state. `apply --prune` takes a file that was cut off between two rules for an edit, if it kept most of them. Apply only complete files, such as those of a commit.

Found by the test of the fix for bug 117.

**How it showed.** A file that was cut off between two queries lost all those after the cut, with exit code 0.

**Cause.** Only a wholly empty file needed `--force`.

**Fix.** So does a prune of several queries, rules or metrics, if the file has no more than it loses. A file that loses less cannot be told from an ordinary edit, and is pruned as asked.

**Failed attempt.** Asking for `--force` at any loss passed this bug's test, but refused two tests' ordinary prunes. Deleting a file's last rule gives the same bytes as cutting it off, so no rule can tell them apart.

**Test.** `ApplyRulesTest.aFileThatWasCutShortPrunesNothingUnlessForced`. `aFileThatWasCutShortByOneRulePrunesNothing` is expected to fail.

**Cost.** A large clean-up needs `--force`.

**Since.** A prune that would end a page or a long window needs `--force` ([bug 5464](bug-5464-a-prune-ends-a-page.md)).
