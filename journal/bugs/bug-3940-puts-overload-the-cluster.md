# Bug 3940: the puts that waited for an overload to end began the next

**Mended.** Found by [runs of 60,000 servers on crowded hosts](../sixty-thousand-with-threads.md#a-fixed-heap-on-crowded-hosts).

**Cause.** `PutPacer` priced a put at what its query would cost at each beat. The put itself costs about twenty times that, at once.

**Fix.** Puts are admitted [by the time that the beat has left](../pacing-by-time.md).

**Test.** `OverloadTest.putsThatCostTwentyAnswersEachMakeNoAnswerLate`.
