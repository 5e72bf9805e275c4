# Bug 2180: a reset while a cache had stalled gave a bounded rate that was far too low

Found by an independent test of the agent's inputs, as a lead.

**How it showed.** A series' timestamp stood still for 25 s of 60, and its counter was then reset. A rate of 1,000 was bounded at 585, and in a test at 567.

**Cause.** A reset loses the rise since the sample before. Failed reads may hide only a fifth of the window, but every read of a stalled cache succeeds.

**Fix.** The step is unknown if it has a reset, is over a fifth of the window, and is over twice as long as the series' shortest step. So a cache that is always slow is treated as an input with a long interval is.

**Test.** `ExporterHealthTest.aCacheThatStallsGivesNoRateThatLacksTheRiseBeforeAReset`.

**Cost.** That series is unknown for a window. A window over dated samples takes eight bytes more for each series.
