# Bug 5653: spikes added up to a page beside servers with no value

Found by an independent trace of a breach in a recorded run.

**How it showed.** Two living servers had no value and no last report. A third was hot at every second beat, and `max(heat) > 80 for 30s tolerate 1 missing` paged.

**Cause.** A beat only pauses a wait, without limit, if its missing members had no sample and the condition may hold by their last reports. With one report lost, it always might.
The test found the same with servers that had been at fault when they lost their values.

**Mend.** Only a known report of a server that was heard when the condition last held can excuse a beat. A lost report still holds a page open.

**Test.** `AggregateWaitsAcrossGapsTest.spikesAddUpToNothingBesideServersWithNoValue`.

**Cost.** If a crash loop's last report is lost, that beat counts against the wait's allowance of unseen beats.
