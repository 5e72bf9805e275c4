# Bug 2482: the oldest step of a full history can lack some groups, with no warning

**Open.** Once a coordinator's history is full, a range query that reaches its oldest answer can get only some of that answer's groups, with no warning. Leave out the first step that has values before you add groups up.

Found by an independent test of the fixes of bugs 2320 and 2410. Version 10 has it too.

**How it showed.** With 70 queries of 480 groups, a few in a hundred reads of `leeway_query_usable_hi` had between 120 and 464 series at one step, and 480 at the others.

**Cause.** A ring overwrites one point at a time, and reads are warned only where a track loses its newest.

**Fix.** None has been tried. A warning would be on nearly every long read, so it is better to hide the rest of an answer once one of its points has gone.

**Test.** `HistoryTest.theOldestAnswerIsWholeOrGoneOrWarnedOf` is expected to fail.
