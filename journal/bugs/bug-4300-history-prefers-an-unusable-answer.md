# Bug 4300: the history gave the unusable one of two answers

Found by the recorder, in 6 of 24 histories of its seed 30005.

**How it showed.** After a stall of the catalog, one instant had an unconfirmed answer and then a usable one. Both were widened, and `/history` and Grafana could give the first.

**Cause.** `Recall` ranked answers by status, revision, verdict and counts, and never by whether they could be acted on.

**Fix.** It does so before the counts.

**Test.** `TimelineTest.ofTwoWidenedAnswersForAnInstantTheUsableOneIsGiven`.
