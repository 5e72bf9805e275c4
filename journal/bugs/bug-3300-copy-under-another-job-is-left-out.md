# Bug 3300: a copy of an exporter that has never answered is left out of a bounded sum

Found on real processes, in a trial of [one input's trouble](../one-input-and-its-limits.md). Two of its three forms are mended, and the third is open.

**How it showed.** One server had the jobs `redis-cache`, with 10 clients, and `redis-queue`, with 90. While the second gave no page, `sum(redis_clients)` was bounded at 10, and `max(redis_clients) > 50` was clear. At 295e4b20d an input that had never answered could have any metric.

| the second exporter | before | now |
| --- | --- | --- |
| had answered, and did not come back from a reboot or a stop of over 15 minutes | left out, even with `state_dir` | unknown |
| has never answered, and the selector picks its job, as `job=~"redis.*"` does | left out | unknown |
| has never answered to this agent, or to this run of one with no `state_dir` | left out | left out |

**Cause.** An input with no page gives way to any input of another job. The names that it had given were only in the checkpoint, which a reboot strips of its notes.

**The fix.** The names are also in the file `pages`, which holds at any age. They serve only the input's claim, since a healthy page's counts of lines may not hold after a reboot. A selector that picks jobs gets no giving way.

**What is left.** The agent sees the same for a second Redis exporter as for a Varnish exporter that never started, and the latter must not silence HAProxy. Telling them apart by the jobs' names would be a guess.
Other servers' profiles show what that job gives, so a coordinator could tell. [Bug 3100](bug-3100-unread-input-on-a-server-without-the-metric.md) needs the same.

**Tests.** `DaemonTest.anExporterThatDoesNotComeBackFromARebootStillClaimsWhatItGave` and `NeighbouringInputsTest.aSelectorThatNamesBothJobsNeedsBothInputs`. `aCopyUnderAnotherJobThatHasNeverAnsweredIsNotLeftOut` is expected to fail.
