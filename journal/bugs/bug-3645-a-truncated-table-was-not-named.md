# Bug 3645: a read did not say that a table was cut short

Found by halving the tables of three real coordinators.

**How it showed.** `unanswered` was empty, though the status warned. So lost transitions looked like a quiet time. A table of no bytes was deleted with no warning at all.

**Cause.** A table without its root had no span, so no read wanted it.

**Fix.** It is taken to cover the period in its name and the one before, and a read of that time names its coordinator.

**Test.** `TimelineTest.aReadOfTheTimeOfATableThatWasCutShortNamesItsCoordinator`.
