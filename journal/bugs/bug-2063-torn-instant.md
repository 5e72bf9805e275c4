# Bug 2063: an instant query was torn across two beats

Found by an independent test of the API.

**How it showed.** About 0.3% of the polls of a `topk(5)` with changing leaders gave four series.

**Cause.** An answer could arrive between the listing of the tracks and their reading.

**Fix.** The history is held still for the whole read.

**Test.** `AlertsAndRankingsTest.anInstantIsReadFromOneAnswerWhileOthersArrive`.

**Cost.** The history's thread waits for such a read.
