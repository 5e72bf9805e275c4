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

## Agents go on, and answers show the doubt

Two things must both hold where no server has read a job: no page that Prometheus sends is lost, and no answer is silently short. Every earlier rule had the agent choose between them, since its only way to show doubt was to give no value.
Now the agent always gives what it has read, unless something that was read shows the metric to be the unread input's. Its profile already lists that input. So the coordinator knows who is in doubt, with no new datagram or stored format.

| option | why, or why not |
| --- | --- |
| Remember what an input gave, or learn it from its job elsewhere. | Both were there already. They say nothing of a mistyped port on a new job. |
| Only page for an input that has never answered. | `up == 0` does that. A program that reads the sum never sees the page. |
| Stay `bounded`, and count such servers in a field like `partial`. | It is the least work, but the interval would not hold the truth, and a client may drop the field. |
| A flag on each reading, carried through digests and partials. | It is exact at every beat. But it changes three formats and the hottest loops, and what "missing" means to last reports, excuses and holders. |
| **After all decisions, open the interval, name the server as missing, and give what was read as `reported`.** | Every client already understands such an answer. Probes, pages, excuses and steps go by the answer from before, so they are just what they would be without the input. |

A job rules a metric out only by a name that all its read pages have, and that no page with the metric has. So the usual case in a large fleet, one dead exporter of a known job, leaves other jobs' queries bounded.
The lists of well-known exporters, the comparing of words, and the agent's third state are deleted. An agent of version 13 is told to go on too, so it loses no page once it has asked.

**Wrong guesses.** Steps were first made from the opened answers. A window with no tolerance then had no usable step, and would have lost its pages for as long as it is long. Steps now hold what was read, and the window is in doubt while its subquery is.
A metric that nobody gives first stayed the unread input's own. But Prometheus paged for `absent(varnish_up)` where Leeway was unknown, and `a unless b` lost the pages of `a`. Such a metric is now in doubt like any other.
The first build looked only among registered queries, so questions stayed bounded. The simulation had no such test, and real processes showed it.

**What it costs.** A job that is configured everywhere before it exists widens every query of pages' metrics, though all stay usable. To bound the work, an answer counts at most 100 such servers, and then has every group in doubt.
A change in which inputs are unread is written to the catalog at once, and not in its zone's turn. While that write waits, the zone's owner tells every coordinator once a beat, in the frame for new recorded names.
A server with no profile was [left out at first](bugs/bug-4120-unlisted-server-is-never-in-doubt.md). The cost at 60,000 servers has not been measured.

**On real processes,** the trial of [bug 4000](bugs/bug-4000-unread-exporter-costs-other-pages.md) was written again, with three agents, a real Prometheus and one Alertmanager. Each row is one run.

| read jobs | unread job | rules that paged as in Prometheus | a sum of the read jobs' metric |
| --- | --- | --- | --- |
| `node`, `haproxy` | `varnish`, on the server at fault | 13 of 13 | open, with that server named, and usable |
| `host`, `edge` | `shop`, on all three | 13 of 13 | open, with all three named, and usable |

In both, `absent` of a metric that nobody gives paged too, and an alert that stayed clear raised `LeewayAlertUnknown`.

## Where no server has read the job

The section above has replaced this rule, and the trial at the end is of this one.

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
