# Bug 5404: a command exited with "nothing was changed" after a change

**Found by** an independent test of the clients.

**Symptom.** `source retire` and `query rm` stopped at the first refusal, and gave its code although earlier ids were done. In 6031, a rerun of `query rm` called a query gone whose deletion was pending, and never reached the next id.

**Cause.** Each loop passed on its first failure, and `rm` took a 404 for proof.

**Mend.** `Batch` goes on after a refused or pending write. It exits with 5 if any may have been made, and otherwise with 1 if any was. `rm` looks among the pending writes after a 404. `apply` also exits with 1 if a later round is refused, which has no test.

**Cost.** Each pending id takes the whole timeout.

**Test.** `TruthfulCommandsTest.aRefusedRetirementStopsNoOtherAndIsNotCalledNoChange` and `TruthfulCommandsTest.aPendingDeletionIsPendingAgainAndHoldsUpNoOther`.
