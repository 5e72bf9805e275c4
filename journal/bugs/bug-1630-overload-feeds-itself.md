# Bug 1630: an overload fed itself

**Mended by [shedding](../shedding.md),** which also replaces the refusal after 18 s that is described below. What is still open is a cluster
whose coordinators are all paused for seconds at a time.

Found by runs of the bench, and again by an independent test of the limits.

**How it showed.** With 2,000 servers and 9,000 queries on three coordinators that shared one core, 20 s of starvation left no usable answer
for the 70 s that were watched.

**Cause.** A profile showed 81% of the time in routing every member of a newly gained zone through every selector, with no heartbeat
meanwhile. The others then evicted that coordinator, and had to do the same. An evicted coordinator also took over from peers that were only
busy.

**Fix.** A new zone's terms come from the members that are already known. A late coordinator skips the work of estimates, takes no zone for
balance, and takes over from no peer that is still connected. After 18 s of lateness it refuses new queries and questions, and says why. The
first attempt mended only the plans of sessions, and failed: the evidence made the same search. With both mended, and before the other
rules, 74% of the answers were usable after 19 s. With all of them, three runs were wholly usable again after 11, 16 and 17 s, by looks
about 4 s apart. In the first two a profiler was then started on the same core, and the cluster collapsed again for the 50 s that were left,
of which the profiler ran for 30.

**An attempt at the rest.** A late coordinator evicted no peer that was still connected. Three coordinators with 800 servers and about 5,000
queries, which needed half a core, were held to a quarter and then an eighth of one for a minute, in one run each. Evictions fell from six
to none, and all answers were usable 5 s afterwards at one coordinator, where it had taken 9 s. But no look found a usable answer meanwhile,
since they still stood down for want of the catalog's replies. The rule would also delay a busy cluster's failover from a peer that hangs,
so it was not kept. To answer anything in that state, a coordinator would have to give up whole queries, which has not been tried.

**Test.** `OverloadTest.aThirdOfTheProcessorStillGivesAThirdOfTheAnswers` failed before shedding.
`QuestionLifeTest.coordinatorsThatAreAllOverloadedStillGiveSomeUsableAnswers` plays what is left as pauses, and is expected to fail.

**Cost.** While a coordinator is late, its estimates lack some moves.
