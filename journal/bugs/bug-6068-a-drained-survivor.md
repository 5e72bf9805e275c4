# Bug 6068: a drained coordinator that was the last one alive turned clients away

**Found by** an independent test of the operator's tools.

**Symptom.** It took every zone and had bounded answers, but gave 503 to `/readyz` and to questions.

**Cause.** Zones fall back on a draining coordinator, and clients did not.

**Mend.** A drain turns clients away only while another coordinator is active and not draining.

**Cost.** None. It needs the other's eviction, and so the catalog.

**Test.** `TruthfulRepliesTest.aDrainedCoordinatorTurnsClientsAwayOnlyWhileAnotherServes`.
