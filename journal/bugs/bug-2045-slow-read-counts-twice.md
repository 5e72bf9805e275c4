# Bug 2045: a read of just over one interval counted twice

Found by an independent test of the fixes of the agent. The fix of [1803](bug-1803-hang-counts-once.md) brought it in, and no release had it.

**How it showed.** With reads of 1.05 s, `count_over_time(x[60s])` was 114. A target that was bad and slow for half of the time had a mean bounded at 0.38.

**Cause.** Each read's length was rounded up to whole intervals, though the next read begins at once.

**Fix.** Intervals begin at fixed times, and a sample counts once for each that began during its read, and at least once. Slow reads in a row then add up to their length. This needs no state, so a replay of recorded samples gives the same weights. Rounding to the nearest would have counted reads of 1.5 s twice. A first attempt left out an interval that begins just as the read does, which `TrueTimeTest` caught.

**Test.** `ExporterHealthTest.slowReadsCountForAsLongAsTheyTookTogether`.

**Cost.** Two reads of the same length may differ in weight by one.
