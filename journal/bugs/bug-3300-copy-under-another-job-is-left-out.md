# Bug 3300: a copy of an exporter that has never answered is left out of a bounded sum

**Partly open.** A copy is still left out if the jobs' names mislead, as with `queue` beside `redis`, or if its job gives other metrics elsewhere.

Found on real processes, in a trial of [one input's trouble](../one-input-and-its-limits.md).

**How it showed.** One server had the jobs `redis-cache`, with 10 clients, and `redis-queue`, with 90. While the second gave no page, `sum(redis_clients)` was bounded at 10, and `max(redis_clients) > 50` was clear. At 295e4b20d an input that had never answered could have any metric.

| the second exporter | before | now |
| --- | --- | --- |
| had answered, and did not come back from a reboot or a stop of over 15 minutes | left out, even with `state_dir` | unknown |
| has never answered, and the selector picks its job, as `job=~"redis.*"` does | left out | unknown |
| has never answered to this agent, or to this run of one with no `state_dir` | left out | unknown |

**Cause.** An input with no page gives way to any input of another job. The names that it had given were only in the checkpoint, which a reboot strips of its notes.

**The fix.** The names are also in the file `pages`, which holds at any age. They serve only the input's claim, since a healthy page's counts of lines may not hold after a reboot. A selector that picks jobs gets no giving way.

**The third form** is mended by [what the job gives on other servers](../unread-inputs.md), and failing that by the jobs' names.

**What is left** was for a while listed among the things that no design can see. That was wrong: an agent could say "unknown". With real processes, `sum(redis_clients)` was bounded beside an unread `queue`.
To put every such job in doubt would take a server out of all its sums while any service that is configured on it has yet to be deployed, so it is not done. `UnreadInputsTest.aCopyWhoseJobIsNamedAfterItsRoleIsNotLeftOut` is expected to fail.

**Tests.** `DaemonTest.anExporterThatDoesNotComeBackFromARebootStillClaimsWhatItGave` and `NeighbouringInputsTest.aSelectorThatNamesBothJobsNeedsBothInputs`. The third form has `aCopyUnderAnotherJobThatHasNeverAnsweredIsNotLeftOut` and `UnreadInputsTest`.
