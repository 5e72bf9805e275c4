# Bug 1642: one API token can crowd out others

**Partly open.** One `write` token's search of a large roster can delay others' answers by 0.4 s, for a tenth of the time. Select by labels, and not by patterns over ids.

Found by a review of the documents and the journal. It had four parts, of which three are mended.

**A zone's probes.** [The ceiling](../traffic-ceiling.md) was the zone's, so a token whose groups were all too wide had everyone's probes ignored. Digests always leave half a quota, and each token is now sure of an equal part of that.
Questions have no part. The ceiling is the same. `TrafficCeilingTest.oneTokensProbesLeaveRoomForAnothersButNotForQuestions` failed at the sixth beat without this.

**New expressions on agents.** They took their turns by age, so 120 costly ones kept out a later, modest one. They now go in the order of the work that their tokens have lately wasted (`WastedWork`).
The first evaluation of a burst can still cut another token's short. The test is `ExpressionReporterTest.aTokensCostlyNewExpressionsKeepOutAnothersForOnlyAFewReports`.

**History.** All points shared one ring, so one token's 200 queries left another's only query 164 of its 700 points. Each token now has a ring, and pages pass among them (`Rings`). Points over 15 minutes old go first, and then those of the token that has most.
Equal parts alone were rejected, since tokens with a few queries would keep days of points at the cost of a busy token's minutes. Each token costs up to two pages, or 0.7 MB. Beyond 63 tokens, or fewer with a small heap, some share a ring.
The index of tracks is still divided among queries, and a read is warned if that has cost it a track. The tests are `HistoryTest.oneTokensManyQueriesDoNotShortenAnothersHistory` and `pagesPassAmongTokensWithNoGapInAnyTrack`.

**One search.** It runs in one turn of the coordinator's thread, which `TermRegistryTest.aNewQuerysSearchHoldsTheThreadNoLongerThanAnEvaluationMay` shows. A lower limit is no fix: that test's ordinary pattern takes 1.8 million of the 2.5 million steps
that are allowed, with 60,000 servers, and would be refused.

**A failed attempt.** A prototype of `TermRegistry` held a new query back while its members were found a zone at a time. With six zones of 10,000 servers and a pattern of 1.9 million steps, its longest turn fell from about 325 ms of processor time to 55 to 72, in four runs.
That meets the test's condition, but a user would gain nothing. Admission makes the same search in one turn before the put (292 to 341 ms), and so does the catalog when it applies a put with `by` (312 to 365 ms).
The catalog's verdict must come in log order, so it cannot be put off without holding up every later entry. The prototype was dropped.

**Test today.** `HistorySizeTest.oneTokensManyQueriesDoNotShortenAnothersHistory`, since the history is now on disk.
