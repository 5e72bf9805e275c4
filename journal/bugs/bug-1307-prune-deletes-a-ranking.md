# Bug 1307: `apply --prune` deleted the ranking of a firing alert

Found by a test of the operator's tools, with real processes.

**How it showed.** An unchanged file was applied with `--prune` during an incident. That deleted `servers-of:ID`, and the page named no server for 40 to 50 s. bbc28c73 does the same.

**Cause.** Every listed query that the file lacked was pruned, and the list has the coordinators' own rankings.

**Fix.** Ids that begin with `servers-of:` are not pruned.

**Test.** `ApplyCommandTest.theRankingOfAFiringAlertIsNotPruned`.

**Cost.** A query of your own that an earlier release let you give such an id must be deleted by name.

**The first case again.** Nothing was changed, and the page kept its server's name.
