# Bug 1812: a new window bridged a hole in the record of a library's gauge

Found by an independent test of the agent's inputs.

**How it showed.** A spike of 1,000 came while no query named the gauge. A new `max_over_time` was at once bounded at 1.

**Cause.** Sampling stopped, and the recording was kept.

**Fix.** When sampling resumes, the gauges' history ends first.

**Test.** `ReportedSeriesTest.aNewWindowDoesNotBridgeATimeInWhichNobodySampledItsGauge`.

**Cost.** Such a window has to fill.
