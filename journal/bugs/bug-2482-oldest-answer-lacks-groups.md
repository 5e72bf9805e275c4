# Bug 2482: the oldest step of a full history lacked some groups, with no warning

Found by an independent test of the fixes of bugs 2320 and 2410. Version 10 has it too.

**How it showed.** With 70 queries of 480 groups, a few in a hundred reads of `leeway_query_usable_hi` had between 120 and 464 series at one step, and 480 at the others.

**Cause.** A ring overwrites one point at a time, and reads are warned only where a track loses its newest.

**Fix.** The history notes until when each query's answers have lost a group. A read leaves out the steps before that, and looks only after it has read every track, since points go meanwhile. A warning was rejected, since it would be on nearly every long read.

**Test.** `HistoryTest.theOldestAnswerIsWholeOrGoneOrWarnedOf`.

**Cost.** A full history reaches back one answer less.

**Test today.** `HistorySizeTest.theOldestAnswerIsWholeOrGone`, since the history is now on disk.
