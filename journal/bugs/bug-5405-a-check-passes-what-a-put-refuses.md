# Bug 5405: a check and a dry run passed what the put refused

**Found by** an independent test of the clients.

**Symptom.** With the budget of `every` spent, `apply --dry-run` exited with 0, and the real run stopped half way.

**Cause.** The check made only the coordinator's tests, and not the catalog's.

**Mend.** It also calls the method by which the catalog refuses a put.

**Cost.** None. Each query is still checked against the cluster as it is, and not with the file's earlier ones.

**Test.** `TruthfulRepliesTest.aCheckRefusesWhatOnlyTheCatalogWould` and `TruthfulRepliesTest.aCheckRefusesTheIdOfAHiddenQuery`.
