# Bug 1318: a spike from before its host stood still was given as a later beat's peak

Found by the simulation, seeds -4100694 and -4100602 with `--hardship FROZEN_CLOCKS,TRENDS,MOVED_SERVERS`.

**How it showed.** A host and both its clocks stood still for some seconds. At the first beat after its time had been corrected, its `peak` was a value from before the pause, and so older than the previous beat. The intervals were true. 14a42718 does the same.

**Cause.** The agent found the previous beat on its monotonic clock by the corrected time, which does not hold for the time before the pause.

**Fix.** It allows for each correction since the previous beat, as it does for those since the instant.

**Test.** `HardshipTest.aSpikeFromBeforeAHostStoodStillIsNoPeakOfALaterBeat`. Both seeds failed before. No real processes have shown it, or been run against the fix.

**Cost.** A spike just after such a correction may be in no peak. Peaks are not promised to be complete.
