# Bug 2009: the first selection of `leeway_query_*` had only one coordinator's share

Found by an independent test of the API.

**How it showed.** With 520 queries on three coordinators, the first `leeway_query_status` left some out, and showed a third as bounded.

**Cause.** The coordinator began to answer the other queries, and read its history without waiting for them.

**Fix.** It waits for their first answers, and for the history's thread.

**Test.** `ViewsAgreeTest.everyViewAtEveryCoordinatorSaysWhatTheWatchSaid`.

**Cost.** The first selection takes a round trip to the peers.
