# Bug 1802: `max_over_time` of a gauge bridged a restart

Found by an independent test of the agent's inputs.

**How it showed.** After a crash, a reported spike of 100 was bounded at 0, and its alert cleared.

**Cause.** Only the first scrape after a restart is marked, and a window ignored the mark if that scrape withheld its metric.

**Fix.** A withheld scrape ends the window too. Since bug 1621, nothing bridges a crash.

**Test.** `LostSamplesTest.aPeakDoesNotBridgeARestartThoughTheFirstScrapeWithholdsItsMetric`.

**Cost.** Such windows fill again after any restart, as the manual says.
