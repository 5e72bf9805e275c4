# Bug 6763: a window that has lost all its steps starts its wait again

Found by an independent test of alerts that change threads.

**How it showed.** An evaluator hung 25 s into a `for 50s`. An alert on a window of 4 s paged after 82 s, and those on windows of 6, 12 and 30 s after 55 s. Without the hang all paged after 53 s.

**Cause.** The hang cost the short window all its steps for one beat. No member was missing, so `AlertDecider` took that beat to be too wide to decide, and not to be unseen.

**Mend.** A wait pauses while the window lacks over half of its steps, and so has no reported value. That is the rule for a plain alert that lacks too many members. A window that has its steps and is too wide still starts the wait again.

**Test.** `EvaluatorsTest.aWaitPausesWhileAShortWindowHasLostAllItsSteps`. On real processes the short window then paged after 57 s, and the others after 55 s.
