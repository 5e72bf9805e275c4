# Bug 2048: a backend that was down, or a new exporter that failed, made healthy windows unknown

Found by an independent test of the fixes of the agent. The fixes of 1806, 1808 and 2007 had a part in it.

**How it showed.** One TCP backend was down for 8 s, and the HTTP rates of all healthy backends were unavailable then and for a window afterwards. So was a rate of another input, after 8 s of a new JMX exporter's failure.

**Cause.** `ExporterHealth` kept no note of which metrics a part had while it was up, so any metric that lacked the part might have lost it. The JMX exporter's flag may own any metric, so its `Loss` was of all metrics, those of other inputs included.

**Fix.** `PartHistory` notes what a part has done without while it was up. A series that goes just before the flag falls is still awaited. HAProxy's flags are no failures at all, since it keeps its backends' counters itself. When an exporter's failure ends, its loss leaves out the metrics of other inputs that its page turns out not to have.

**Test.** In `ExporterHealthTest`: `aBackendThatIsDownLeavesTheMetricsThatItNeverHad`, `aPartThatLostItsSeriesJustBeforeItWentDownIsStillAwaited`, `aProxyCountsForItsBackendsWhetherOrNotTheyHaveEverBeenUp` and `aNewExportersFailureLeavesTheWindowsOfWhatItTurnsOutNotToHave`.

**Cost.** A page with such flags keeps its last lists of series. A part of another exporter that an input has never seen up may have any metric with its prefix, as bug 2007 demands.
