# A question is a hidden query

## The problem

In an incident nobody could ask the fleet anything without an id, a bound and a write token, and no metric's name could be listed. Grafana could read only the answers
of standing queries, so none of the usual node exporter dashboard's queries returned data. Once agents kept 15 minutes, what was lacking was a way to ask.

## Where a question lives

Only the last of these was built, so the others have no figures.

| option | for | against |
| --- | --- | --- |
| A path of its own, from coordinator to relay to agent and back | It could answer between beats, in well under a second. | Merging, missing members and clock doubt would be written a second time, in the trusted code. |
| A term that coordinators tell each other of, outside the catalog | It needs no write. | Every check that an answer is of the catalog's present query needs an exception, and peers need a second way to agree. |
| A new command with a time of expiry | The catalog would expire it alone. | It changes the stored format, needs a write for each renewal, and makes a clock decide a deletion. |
| **A `PutQuery` with the owner `(questions)`** | No frame and no stored format changes. Sharing, probes and limits work as they are. | It costs two writes, needs the catalog's quorum, and waits for a beat. |

The catalog keeps questions in a map of their own. So the 20 or so readers of `queries()`, such as backups and pages, leave them out without knowing of them,
and only the few that need both call `queryOrQuestion`.

An id is a hash of the asking coordinator and of the text. That coordinator alone decides when the question ends, so nothing is renewed. One rule clears up after crashes:
delete a question that is neither known here nor an active peer's. Two coordinators that are asked the same thing have two ids and one set of terms.

A server has room for 128 expressions of questions. At 20 a second, one that lingered for even ten seconds would fill that. So a question is dropped as soon as it is answered,
and is kept only when it comes a second time or as a range.

## Never slowing a standing query

The first guess was that questions could be one more token. Tokens get equal shares, and the oldest queries win, so a dashboard that stayed open would have had a newer standing
query refused, or cut from a full report. Questions now come last in each of those orders, and are all dropped when a standing query needs the room.
A query that was put while an equal question was kept had that question's rank, until [bug 2049](bugs/bug-2049-alert-that-was-first-a-question.md) was mended.

One replay each of 60,000 servers and 5,000 queries of gauges, with and without 20 new questions a second for 16 s. Each question has a window of its own of about a minute, and one in twenty is of the whole fleet.
**Computing is free in a replay,** so these show the protocol's waits and messages, and not processor time. Real processes have not been asked at this size.

```sh
./leeway bench generate w --sources 60000 --seconds 33 --warmup 64 --seed 8
./leeway replay --workload w --questions 20
```

| | without | with |
| --- | --- | --- |
| questions with a usable answer | | 320 of 320 |
| their wait: median, 99th percentile, longest | | 1.14, 1.92, 2.00 s |
| standing answers: bounded, widened | 239,933, 52 | 239,932, 53 |
| their age, 99th percentile | 0.050 s | 0.050 s |
| reports into coordinators, of streaming | 2.83% | 3.03% |
| messages from servers | 12.73% | 12.73% |
| all messages | 15.4% | **46.0%** |

The last row is the cost: relays order each agent to add or drop an expression 1.5 times a second. Those orders stay inside a zone, and are not yet batched.

## Names

An agent tells its names as the series of a made-up metric, such as `__leeway_metrics`, so they too need no new message. The whole fleet is not asked: 500 names are 15 KB,
which would be 900 MB from 60,000 servers. Up to 32 are, chosen to cover the values of their labels, and the reply says so. A list that does not fit in a report is asked for in halves.

## Against Prometheus

`testing/prometheus/dashboard.py` sends a dashboard's requests to both. All 19 of `examples/fleet-dashboard.json` agreed at the first run.

The public dashboard is Node Exporter Full (Grafana's number 1860, from rfmoz/grafana-dashboards). Its 244 distinct queries were taken from a published list of its panels, which cuts each at 80 characters.
A model completed the cut ones, so those may differ from the original. None is kept here. The host was a busy virtual machine, and a query counts if it agreed in one of three refreshes.

| | agreed | differed | no series in either |
| --- | --- | --- | --- |
| at first | 149 (76% of those left) | 48 | 47 |
| with `irate` bounded by 25% and compared to within 25%, and with matching on one server | 179 (91%) | 18 | 47 |
| at e156716a, where absent hardware has no series | 182 (96%) | 7 | 55 |

The guess had been that most of them needed more of PromQL. That was wrong: only five were refused, for matching `on (chip)`. The main loss was 35 that were too wide, all for `irate`.
Its two samples are under a second apart, and the page may have been sampled at any time while it was read. Reading `irate` as a short `rate` would have been sharper, but would answer another question.
So the gain is from a looser default, and not from better values.

Of the 18, eight are unknown because their collectors (hwmon and schedstat) fail on that host. Six have the same series but jump between samples, three have a NaN, which is left out, and one is a counter beyond 2^53.

## Not built

- `without (instance)` over labels that the query does not list. A term's key is the values of known labels, from the agent to the formula.
- Plain series in arithmetic with an aggregate over servers, as in `x / scalar(sum(x))`. A listing keeps the 100 highest before the formula runs, and an alert needs the worst after it.
- An answer between beats, which the aim of one second needs. An agent would have to evaluate a new expression on its order, and not at its next reading.
