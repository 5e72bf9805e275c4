# Bug 5109: a bounded minute spanned a beat that it lacked

Found by an independent test of windows and history.

**How it showed.** A summary of [300, 300] lasted past a beat at which the sum was 900, at every second minute and when a query changed coordinator.

**Cause.** A summary ended when its last answer expired, which is 1.2 s after the next beat.

**Mend.** It ends at that beat. Summaries that are already stored keep their ends.

**Test.** `TimelineTest.aSummaryEndsBeforeTheFirstBeatThatItLacks`.

**Cost.** None.
