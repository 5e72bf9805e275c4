# Bug 2410: a query's history stayed in its first token's ring

Found by a review of the fix of [bug 1642](bug-1642-token-crowds-out-others.md).

**How it showed.** In a test, a query passed from a token with 200 queries to one with no other, and its history stayed as short as theirs. It was not seen on real processes.

**Cause.** A track's points link back by their distance in one ring, so it never left the ring in which it began.

**Fix.** A track's next point goes to its new token's ring, and the track remembers where its earlier points end. A read goes on to those only if none is missing in between.

**Test.** `HistoryTest.aQueryThatChangesHandsIsNoLongerShortenedByItsFormerToken`.

**Cost.** Two references for each track. Points from before a query's last eight changes of hands are lost.

**Test today.** `HistorySizeTest.aQueryThatChangesHandsIsNoLongerShortenedByItsFormerToken`, since the history is now on disk.
