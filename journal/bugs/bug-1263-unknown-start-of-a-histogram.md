# Bug 1263: an exponential histogram with an unknown start had its history counted as a rise

Found by a test of the clients and inputs, with real processes.

**How it showed.** A sender followed OTLP's convention for an unknown start: its first data point starts at its own time, and later ones keep that start. For a window the median was bounded at 0.00094 for a true 0.96.

**Cause.** The second data point starts when the first was taken, which was read as a restart, so all its counts were added.

**Fix.** A start time that has not changed shows no restart.

**Test.** `OtlpUnknownStartTest` failed before. It has a second such sequence too, as from a Collector that has restarted.

**Cost.** None.
