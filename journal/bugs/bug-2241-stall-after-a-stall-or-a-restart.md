# Bug 2241: a stalled cache still hid a rise, after another stall or a restart

Found by an independent test of the fixes of the agent. It is what remained of 2180.

**How it showed.** A cache stalled for 25 s, and its counter was reset. A rate of 1,000 was bounded at 688 if the agent restarted meanwhile, or if the step before had taken 15 s.

**Cause.** A stall was measured against the last step alone, and was no stall if that step was not known.

**Fix.** It is measured against the series' shortest step, and is a stall if none is known.

**Test.** `ExporterHealthTest.aCacheThatStallsTwiceRunningGivesNoRateThatLacksTheRiseBeforeAReset`.

**Cost.** A reset in a step of over a fifth of the window also makes a series unknown if its cache is irregular, or if that is its first step.
