# Bug 1821: one failed read emptied every window over a gauge

Found by an independent test of the agent's inputs.

**How it showed.** After one 503, `avg_over_time(gauge[60s])` had no answer for 59 s.

**Cause.** An unknown gauge ended its history, where a failed page leaves a gap.

**Fix.** It is withheld, so windows bridge a short gap.

**Test.** `ReportedSeriesTest.aWindowBridgesAMomentInWhichItsGaugeWasUnknown`.

**Cost.** None.
