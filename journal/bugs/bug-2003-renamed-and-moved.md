# Bug 2003: a file that was both renamed and moved doubled its pages

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-see) now state. A rule file whose folder, name and every rule change at once, most of them in their selectors, is taken for a new file, and its old rules go on paging. Apply it with `--renamed-from`.

Found by an independent test of the first fixes to `leeway apply`.

**How it showed.** Each rule got a second id, with exit code 0.

**Cause.** Only a file of the same folder or the same base name was compared.

**Fix.** An absent file of any folder is refused if the new rules have most of its names and one of its rules unchanged, or most of them read the same series as their namesakes. `--renamed-from` then takes its rules over. Names alone do not count, since the files of other teams are absent too, and often share names. So a file whose folder, name and selectors change at once is a new file.

**Test.** `ApplyRulesTest.aFileThatIsRenamedAndMovedDoesNotDoubleItsRules` and `aFileThatIsRenamedMovedAndWhollyEditedDoesNotDoubleItsRules`. `aFileThatIsRenamedAndMovedWithNewSelectorsDoesNotDoubleItsRules` is expected to fail.

**Cost.** A copy of another team's file needs `--not-renamed` once, even with other thresholds.
