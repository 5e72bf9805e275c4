# Bug 1855: a recording rule hides the real series of its name

**Partly open.** Readers of a recorded name miss series that servers give under it, if `leeway apply` saw none in its sample of the servers. Give recording rules names that no server uses.

Found by an independent test of the operator's tools.

**How it showed.** A sum of 960 was bounded at 10.

**Cause.** A recorded name was replaced by its rules alone.

**Fix.** Readers read `RULE or NAME` if a sample of the servers has ever had the name. A function of a window is then taken of each side.

**What failed.** Adding the name always was tried on 117 pairs of a rule and a reader in the simulation. It refused every `histogram_quantile` of recorded buckets, and doubled the terms of a reader of an aggregate, of which a query may have 16. The added name also lacks its rule's selector, so an alert on one rack came to have the whole fleet as members, and a tolerance to match. Adding it for names with no colon caused bugs 2074 and 2076, and was undone. The rest needs the coordinator to watch each recorded name, and to make its readers unknown.

**Test.** `ApplyRulesTest.readersOfARecordedNameAlsoSeeTheSeriesThatServersGiveUnderIt`, `RandomRecordsTest`, and the marked `readersOfARecordedNameWouldSeeSeriesThatComeLater` and `readersOfARecordedTotalWouldSeeSeriesThatComeLater`.

**Cost.** One question for each command whose rules read a recorded name. Readers of an exported name are written again at the next `apply`, and no longer count as queries of a declared gauge alone.
