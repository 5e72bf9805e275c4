# Bug 5405: a check and a dry run passed what the put refused

**Found by** an independent test of the clients.

**Symptom.** With the budget of `every` spent, `apply --dry-run` exited with 0, and the real run stopped half way.

**Cause.** The check made only the coordinator's tests, and not the catalog's.

**Mend.** It also calls the method by which the catalog refuses a put. That alone left the check of a read token passing, since it was lent a share of polling that no put could use. Such a check is now also judged as an administrator's put.

**Cost.** A read token's check is made twice. Each query is still checked against the cluster as it is, and not with the file's earlier ones.

**Test.** `TruthfulRepliesTest.aCheckRefusesWhatOnlyTheCatalogWould`, `ReadersCheckTest` and `TruthfulRepliesTest.aCheckRefusesTheIdOfAHiddenQuery`.
