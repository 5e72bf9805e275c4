# Bug 3140: an overloaded coordinator gave out an answer that had expired

**Mended.** Found by the first run of the simulation that charged for work, through the invariant that no answer is given after it expires.

**Cause.** A poll read the time once, found that the beat's answers were still current, and then worked for longer than they had left.
Clients check `expires` themselves, so one that followed the documents did not act on such an answer.

**Fix.** `LatestAnswers.flush` reads the clock again, and leaves out what has expired.

**Test.** `OverloadTest.anAnswerThatExpiresWhileItIsMadeIsNotGivenOut`.
