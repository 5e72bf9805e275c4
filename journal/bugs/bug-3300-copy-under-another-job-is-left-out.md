# Bug 3300: a copy of an exporter that has never answered is left out of a bounded sum

Mended, but for [one assumption](../../docs/guarantees.md#what-no-design-can-see): a job whose every read exporter is of one kind has no exporter of another.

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

**The names of jobs** then left three ways to a short sum: `queue` beside `redis`, a job that is named after another well-known exporter, and a job that gives other metrics elsewhere.
All had one cause, that a guess could show a metric to be another input's. Now a name can only add doubt, and the lists of well-known exporters are deleted.

A job that has been read elsewhere counts as another kind only by a metric that all its read pages have, and no page with the sought metric has. So a job of mixed exporters shows nothing.
Nor does a Redis primary under `queue` show that a replica under `queue` lacks `redis_replica_lag`, as it did.

**Cost.** An exporter that is configured, lists no `metrics`, and has been read nowhere in the fleet takes its server out of aggregates. That was already so unless the names happened to suit.
On real processes, one proxy with an unread job called `varnish` thus kept a sum of a StatsD gauge, which had no tolerance, from firing, and `LeewayAlertUnknown` was raised instead.
The usual names did suit, so that loses pages that used to be sent, which is [bug 4000](bug-4000-unread-exporter-costs-other-pages.md).
The first form of [3100](bug-3100-unread-input-on-a-server-without-the-metric.md), whose exporter has a page, is not affected.

**Why the assumption stays.** Let `queue` be RabbitMQ on every server that has read it. On one more server it has never answered, and is RabbitMQ in one run and Redis in another. Every process gets the same bytes in both.
An answer that is right in the second run must miss that server from every metric that anybody gives, and so must it in the first, which is bug 3100 for every exporter that is down at its agent's first start.

**Tests.** `DaemonTest.anExporterThatDoesNotComeBackFromARebootStillClaimsWhatItGave` and `NeighbouringInputsTest.aSelectorThatNamesBothJobsNeedsBothInputs`. The third form has `aCopyUnderAnotherJobThatHasNeverAnsweredIsNotLeftOut` and `UnreadInputsTest`, which also has the three ways above.
