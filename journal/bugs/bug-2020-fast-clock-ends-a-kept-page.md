# Bug 2020: a page that a fast clock had closed was not kept firing

Found by the simulation's `KeptPages`.

**How it showed.** An alert was edited while a clock was 13 minutes ahead. Its page then ended without waiting for `keep_firing_for`.

**Cause.** A closing that was dated in the future skipped that wait.

**Fix.** It is dated again, at the present.

**Test.** `PageModelTest.aPageThatAFastClockClosedIsKeptFromThePresent`.

**Cost.** None.
