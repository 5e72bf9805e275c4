# Bug 2004: a new rule file overwrote another team's alert

Found by an independent test of the first fixes to `leeway apply`.

**How it showed.** The other team's file was absent from the same folder, and the two shared most names and one whole rule.

**Cause.** That was taken for a rename with an edit, from which it cannot be told.

**Fix.** `MovedFiles` takes a file for renamed only if that changes and drops none of its rules. Otherwise it refuses, and the user answers with `--renamed-from` or `--not-renamed`. Only rules that are new to the command's files are compared, so it asks once. Advising `--name` alone was rejected, since a new name doubles the rules that a file has already put.

**Test.** `ApplyRulesTest.aNewFileDoesNotTakeOverASimilarOneThatIsAbsent`.

**Cost.** A rename together with an edit needs an option once.
