# Bug 5315: an alert on a window lost its wait with its thread

Found by an independent test of paging.

**How it showed.** An evaluator hung 45 s into a `for 60s`. A plain alert paged after 64 s, and one on a window after 110 s.

**Cause.** The coordinator's thread kept the wait that it had had before it handed the alert over. Only a new wait takes up the row, and no agent can replay a window's beats.

**Mend.** A thread that gives up an alert forgets its wait with its pages.

**Test.** `EvaluatorsTest.aWaitThatIsTakenBackGoesOnFromItsRow`.

**Cost.** None.
