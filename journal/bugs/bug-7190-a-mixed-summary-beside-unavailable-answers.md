# Bug 7190: a mixed summary is given beside the unavailable answers in it

Found by [an independent check of a starved cluster's record](../a-starved-record.md). It is open, and the code at fault is the last release's.

**How it shows.** At the resolution `beat`, `/history` gives a piece of a minute's mixed summary where two or more answers in a row were unavailable, although it gives those answers too.
All 449 such pieces in the record were widened, unusable and without a finite lower end, and stood beside unavailable answers only.

**Cause.** `Recall` cuts a summary around points of the same or a better status, so that one coordinator's good hour outranks another's outage.
A mixed summary is widened, so it outranks the very answers that it sums up.

**A fix to try.** Cut a mixed summary around every finer point.

**Test.** `RecallTest.aMixedSummaryIsNotGivenWhileAllOfItsAnswersAreKept` is expected to fail.
