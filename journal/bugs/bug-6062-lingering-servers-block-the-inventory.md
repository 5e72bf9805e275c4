# Bug 6062: servers that were unlisted but alive added up until every load was refused

**Found by** an independent test of the operator's tools.

**Symptom.** With `--retire`, three loads each dropped two servers that kept running. The third was refused as too large a change, and so was every later one.

**Cause.** Such servers stay in the inventory until they are silent, and each load counted them again as left out.

**Mend.** The catalog marks them, and only the load that first leaves one out counts it. Not counting living servers at all would have needed no mark, but would have let a file that is cut short pass.

**Cost.** The snapshot has one more list, which is empty in earlier data. A backup lacks the marks, so the first load after a restore counts those servers again, and may need `--force`.

**Test.** `TruthfulRepliesTest.serversThatAreUnlistedButAliveCountAgainstOnlyOneLoad`.
