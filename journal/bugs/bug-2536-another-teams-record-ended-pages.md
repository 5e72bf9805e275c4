# Bug 2536: one team's recording rule ended another team's page

Shown on real processes by an independent test of alerts.

**How it showed.** Two files recorded `job:disk:max`, each for its own job. Applying the second rewrote the first's alert on `job:disk:max{job="a"}`, which resolved a dead server's page. The first's `histogram_quantile` was refused from then on.

**Cause.** A reader was given every rule of its name, even one whose selector contradicts the reader's tests. The new text counted as an edit.

**Fix.** Such a rule is left out. If all the rules of a name are such, the reader is written as before, so that a file which loaded still does.

**Test.** `ApplyRulesTest.anotherFilesRecordChangesOnlyTheReadersThatCanSelectIt`.

**Cost.** A reader that already holds such a rule is edited once, at the next `apply`. Only an equality shows a contradiction, so two patterns count as overlapping.
