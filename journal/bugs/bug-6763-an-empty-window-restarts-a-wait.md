# Bug 6763: a window that has lost all its steps starts its wait again

Found by an independent test of alerts that change threads. It is open.

**How it showed.** An evaluator hung 25 s into a `for 50s`. An alert on a window of 4 s paged after 82 s, and those on windows of 6, 12 and 30 s after 55 s. Without the hang all paged after 53 s.

**Likely cause.** The hang cost the short window all its steps for one beat. No member was missing, so `AlertDecider` took that beat to be too wide to decide, and not to be unseen.

**Why it is open.** A pause needs evidence that nobody saw those steps, and not that they were too wide. Otherwise a wait could span a dip.

**Test.** `EvaluatorsTest.aWaitPausesWhileAShortWindowHasLostAllItsSteps`, which is expected to fail.
