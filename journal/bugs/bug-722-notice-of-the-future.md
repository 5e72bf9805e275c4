# Bug 722: a notice could be dated in the future

Found by the simulation, in a review of the fixes of clocks.

**How it showed.** In two of 280 trials with `WRONG_CLOCKS`, a coordinator with a right clock gave a notice of a spike that was dated many minutes ahead.

**Cause.** The relay and its agent still had their time from a coordinator whose clock was ahead, and nothing compared a spike's time with the present.

**Fix.** `SpikeGate` drops a spike that cannot have happened yet.

**Test.** `HardshipTest.aRelayThatWasToldATimeAheadCausesNoNoticeOfTheFuture`.

**Cost.** Such a spike gives no notice.

**Attack.** A review read the fix, and found nothing.

**Attack.** A review found the opposite error: a relay that had been paused dated a spike too early, and the notice was false. That is mended with [bug 210](bug-210-slewed-and-paused-clocks.md). A right relay's earliest time is never ahead, so the rule drops no true spike.
