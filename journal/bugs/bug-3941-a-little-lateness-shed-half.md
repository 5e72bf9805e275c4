# Bug 3941: answers that were a little late shed half of the work, for a long time

**Mended.** Found by asking why [a surge at 40% of headroom](../sixty-thousand-with-threads.md) shed 700 queries for 20 s.

**Cause.** While answers were in time, the load was that of the busier of two threads, which work largely in turn. So the headroom was overstated.
Once a tenth of them were late, it was the sum of all that both threads did. So it leapt from about 0.85 to 1.6, and the cut kept half.
The level then rose as if all work were in proportion to it, but much is the same whatever is shed.

**Fix.** The load is always the sum, but no more than the time that the answers took. A rise that falls short of its aim makes the next go further.
[The journal](../pacing-by-time.md#the-level) has the figures.

**Tests.** `LoadMeterTest`, and `ShedLevelTest.aLoadThatHardlyGrowsWithTheLevelIsSoonServedAgain`.
