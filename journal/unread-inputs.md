# Whose metric is it, when an input has never answered?

**The problem.** An agent decided that alone, and was wrong both ways. A second Redis exporter under another job was left out of a bounded sum
([3300](bugs/bug-3300-copy-under-another-job-is-left-out.md)). A database server with a broken folder of text files was missing from the sums of HAProxy on other servers
([3100](bugs/bug-3100-unread-input-on-a-server-without-the-metric.md)). The fleet's profiles have what it lacked: what the same job gives elsewhere.

## Where to decide

These were weighed by argument, and only the last was built.

| option | cost |
| --- | --- |
| Coordinators count such a server as missing, and keep its other values. | It would lose no page of a sum. But "missing" means "gave no value" to last reports, excuses and holders, and each term would search the profiles in a beat. |
| Coordinators send each relay all the fleet's names by job. | Hundreds of kilobytes to each zone, for a rare question. |
| **The agent asks about the metrics that it needs, and the relay keeps the replies for 10 s.** | Nothing is sent or computed while all inputs are well. A relay passes on at most eight requests a second. |

## Where no server has read the job

Letting names only add doubt was built later, and undone, since it [lost pages](bugs/bug-4000-unread-exporter-costs-other-pages.md).

| option | why not, or why |
| --- | --- |
| Give way, as before. | A sum is silently short. |
| Never give way. | A job that is configured across the fleet before its service exists blinds every metric of every server. |
| Go by the usual ports of exporters. | People put a second copy on the next port, and 9101 is HAProxy's. It would mislead just where it matters. |
| Report each series that fires, and otherwise be missing. | A page would never end, since the server goes missing as it recovers. |
| **Go by the jobs' names where they show a kind. Otherwise keep the results that are of one job, and be missing from the others.** | No page of a series is lost, and a sum is short only if the names mislead. |

Names mislead in one case: the first copy's job is named after the exporter, and the second's is not (`redis` and `queue`). Those are the very inputs of `haproxy` beside a `shop` that has not been deployed.

## Wrong guesses

Two exporters that report failure by the same metric are of one kind. On one server `up` never counted for that, since a page's feed lacks it. In profiles every job has it, so a federated `up 0` would have claimed the whole fleet's metrics.

The relay first dated its kept replies from zero. A monotonic clock may be negative, as a simulated one came to be, and the replies then never expired.

## What it costs

A verdict can be 80 s behind the catalog's profiles. An agent of version 12 or earlier goes by the old rule.

## On real processes

In one run of `testing/prometheus/inputs.py`, two proxies with real HAProxies each had a job that no server had read, and were missing from a sum. A database server whose only exporter had never answered was not.
When other servers came to read those jobs, the proxy whose job gave other metrics counted again within 13 s. The one whose job was a second HAProxy stayed missing.
