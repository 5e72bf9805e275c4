# Bug 1815: a paused agent said that a healthy exporter was down

Found by an independent test of the agent's inputs.

**How it showed.** After a pause of 12 s during a read, `min_over_time(up[80s])` was bounded at 0.

**Cause.** The agent took its own stall for the exporter's timeout.

**Fix.** `StallDetector` notices when the process has stood still for a second. A read that spans that is dropped and made again.

**Test.** `StallDetectorTest`.

**Cost.** A thread that wakes four times a second.
