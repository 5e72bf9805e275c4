# Bug 3720: under an open page, a wait passed over a recorded failure

Found while tracing [the early firings of an overloaded bench](bug-3721-failure-that-no-row-records.md).

**How it showed.** `max(temp) > 80 for 27s tolerate 1 missing` was firing. While one coordinator was paused, the hot server rebooted, and the other saw the condition fail over those that reported.
The page rightly stayed open, and its row recorded the new wait. The first coordinator woke, and said `firing` about six beats too soon. No page began or ended wrongly.

**Cause.** A missed beat may be left out only if the catalog's wait is older than that beat. Any open row was taken for old enough, even one that had been kept open through a failure.

**Mend.** Such a row excuses only the beats after its new wait began.

**Test.** `FailureSeenElsewhereTest.aPageThatStayedOpenSaysWhenItsWaitBeganAgain`. It fails in the same way at 0c237e072, which has no evaluator threads.
