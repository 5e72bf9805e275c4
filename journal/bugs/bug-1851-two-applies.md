# Bug 1851: two runs of apply undid each other

Found by an independent test of the operator's tools.

**How it showed.** Two teams' commands both exited with 0, and one team's alert was gone.

**Cause.** The command planned from one listing, and then wrote with the newest sequence.

**Fix.** Each write names the sequence from before the listing, and a stale one begins another round. Rule files are done only when a round finds nothing to do, since the records that a rule reads are not guarded.

**Test.** `ApplyRulesTest.aNamesakeThatAnotherCommandPutsMeanwhileIsNotOverwritten`.

**Cost.** One more listing when rules change.
