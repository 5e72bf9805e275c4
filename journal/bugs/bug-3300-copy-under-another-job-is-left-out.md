# Bug 3300: a copy of an exporter that has never answered is left out of a bounded sum

Found on real processes, in a trial of [one input's trouble](../one-input-and-its-limits.md).

**How it showed.** One server had the jobs `redis-cache`, with 10 clients, and `redis-queue`, with 90. While the second gave no page, `sum(redis_clients)` was bounded at 10, and `max(redis_clients) > 50` was clear. At 295e4b20d an input that had never answered could have any metric.

| the second exporter | before | now |
| --- | --- | --- |
| had answered, and did not come back from a reboot or a stop of over 15 minutes | left out, even with `state_dir` | unknown |
| has never answered, and the selector picks its job, as `job=~"redis.*"` does | left out | unknown |
| has never answered to this agent, or to this run of one with no `state_dir` | left out | unknown |

**Cause.** An input with no page gives way to any input of another job. The names that it had given were only in the checkpoint, which a reboot strips of its notes.

**The fix.** The names are also in the file `pages`, which holds at any age. They serve only the input's claim, since a healthy page's counts of lines may not hold after a reboot. A selector that picks jobs gets no giving way.

**The third form** was first mended by what the job gives on other servers, and failing that by the jobs' names. That left three ways to a short sum: `queue` beside `redis`, a job that is named after another well-known exporter, and a job that gives other metrics elsewhere.
All had one cause, that a guess could show a metric to be another input's. Now [names count for nothing, and the answer shows the doubt](../unread-inputs.md#agents-go-on-and-answers-show-the-doubt).

## A mend that was undone

In [that mend](../patches/unread-exporters.diff), a name could only add doubt, and the lists of well-known exporters were deleted.
A job that had been read elsewhere counted as another kind only by a metric that all its read pages had, and no page with the sought metric had. So a job of mixed exporters showed nothing.
Nor did a Redis primary under `queue` show that a replica under `queue` lacks `redis_replica_lag`.

**Why it was undone.** An exporter that was configured, listed no `metrics`, and had been read nowhere in the fleet took its server out of aggregates. That was thought cheap, since it was already so unless the names happened to suit.
But the usual names do suit. On real processes, one unread job called `varnish` lost 4 or 5 of 13 pages that were all sent without the mend, which is [bug 4000](bug-4000-unread-exporter-costs-other-pages.md).
That needs only a mistyped port, whereas this bug needs two copies of an exporter and misleading names. Its test of a job's kind is now in use, with the last option in that entry.

**What even that mend left.** Let `queue` be RabbitMQ on every server that has read it. On one more server it has never answered, and is RabbitMQ in one run and Redis in another. Every process gets the same bytes in both.
An answer that is right in the second run must miss that server from every metric that anybody gives, and so must it in the first, which is bug 3100 for every exporter that is down at its agent's first start.

**Tests.** `DaemonTest.anExporterThatDoesNotComeBackFromARebootStillClaimsWhatItGave` and `NeighbouringInputsTest.aSelectorThatNamesBothJobsNeedsBothInputs`. The third form has `aCopyUnderAnotherJobThatHasNeverAnsweredIsNotLeftOut` and `UnreadInputsTest`.
There, `aCopyWhoseJobIsNamedAfterItsRoleIsNotLeftOut` and the two tests of a job that gives other metrics elsewhere were expected to fail, and pass with the same assertions.
