# Bug 1620: a long `for` can fire across beats at which its condition failed

**Open.** An alert with a `for` of over 10 s can fire although its condition failed during a stall or a silence. Such an answer has `alert_on: reported`, so a program that needs every beat should act only on `all`.

Found by a review of what the manual admits.

**How it showed.** In recorded runs, a `for` of over 10 s fired across a dip during a stall.

**Cause.** A beat without evidence pauses the wait. Only the agents saw it, and they are not asked for it later.

**Fix.** None yet. It needs agents to keep their readings by beat, and a way to fetch and evaluate past beats. That has not been built. To allow no pause brings back bugs 1413 and 1414. The pauses within a window are now limited to its length (bug 1775), and the simulation checks that.

**Test.** `PagesStartOnEvidenceTest.anAlertDoesNotFireAcrossADipThatOnlyItsAgentSaw`, which is expected to fail.
