# Bug 1816: the first sample after a gap left its window early

Found by an independent test of the agent's inputs.

**How it showed.** After a gap of 20 s, `max_over_time(x[2m])` was bounded without a spike that was 111 s old.

**Cause.** A window started at the nearest row, whose own sample it leaves out, even if that was well inside it.

**Fix.** A function that counts samples or steps never starts at such a row. The last sample before a gap gets a row too, so that it leaves on time. The exact reference now accepts the true start, and refuses one that is over 2 s late.

**Test.** `WindowEndsTest.aSampleBesideAGapStaysForAsLongAsTheWindow`.

**Cost.** One more row for each gap.
