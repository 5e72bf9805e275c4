# The cost of answers, and who gives them

## The problem

In a profiled replay of 60,000 servers with series, formulas and drafts were 35% of the coordinators' time, and 16,924 groups were drafted 210,000 times a beat.
Each of up to five coordinators answered every query, and any number answered every alert, so more coordinators did not lessen the work of each.

## What was changed

| change | what it removes |
| --- | --- |
| Over 500 queries are [shared](sharing-the-queries.md), however few the coordinators. | Every draft but the home's and the watchers'. |
| An alert is answered by its home, and by the successor of the home's zone. | The same for alerts. |
| A query is drafted only when all its members are accounted for. Until then its terms are only probed. | A draft of a grouped query at the arrival of each partial, mostly of members that were on their way. |
| A group that lacks nobody keeps its evaluation while its terms have the same summaries (`Drafts`). | The other groups' work when one is probed. |
| A `Vector` is arrays, and a key gets labels only when they are asked for. `Standings` ranks by place. | Three hash maps of every key of a ranking, for each query. |
| What a query asks of a group is worked out once (`GroupQuery`). | Building and sorting the group's selectors at each draft. |
| The history finds a track by its place in the last answer. | Spelling each point's labels for Prometheus, and four lookups. |
| Only new queries, and those that a coordinator answers away from their homes, are reviewed. | Two lookups by id for every query, at each beat and up to four times a second during puts. |

## Measured

Replays of `bench generate --series --living --sources 3000 --queries 1500 --seconds 50 --seed 73`, one run each, with counters around `QueryEvaluator.advance`. That includes merging and tuning.
Each figure is for one beat, as the mean of eight. The counts are exact, but the machine was overloaded, and the times are good only to some 20%.

| who answers | coordinators | groups drafted | by the busiest | processor time | of the busiest | allocated |
| --- | --- | --- | --- | --- | --- | --- |
| all answer everything | 4 | 12,752 | 3,280 | 577 ms | 153 ms | 270 MB |
| queries are shared, and all answer alerts | 4 | 6,870 | 1,774 | 341 ms | 93 ms | 132 MB |
| and an alert has two answerers | 4 | 6,250 | 1,723 | 372 ms | 106 ms | 137 MB |
| queries are shared, and all answer alerts | 8 | 10,359 | 1,480 | 485 ms | 82 ms | 244 MB |
| and an alert has two answerers | 8 | 7,903 | 1,115 | 417 ms | 72 ms | 223 MB |

**Twice the coordinators leave the busiest with 65% of its groups, and not half.** A client is then less often at its query's home, and the queries that pick from one shared term all have one home.

In another replay, of 2,000 servers, the drafts of four successive beats took 2,060 ms before the changes to drafts and vectors, and 824 ms after. Flat merging of partials came between those two runs, so the gain is not theirs alone.
A group still costs some 50 us and 20 KB, most of it in the rankings' keys, so this is far from the floor of a few microseconds.

The changes to the history and to reviews have not been timed. In a profile of real processes with 20,000 servers, reviews had been 8% of a coordinator's samples, the history 1.4% and JSON under 1%, so JSON was left alone.

## Options

**Which coordinators answer an alert.** Two are enough for a page, but a client that turned to a third would find a `for` unknown for its whole length. The rows of [pages](pages.md) already say which alerts are waiting or firing,
so every coordinator answers an alert with a `for` while it has a row. It learns of the row within the first beat at which the condition holds, and its peers' partials of that beat are still current, so it fires at the same beat as the others.
A coordinator that sends to an Alertmanager also answers the alerts that have pages. To let only the two answerers post would have been cheaper, but a page would then be lost if just those two could not reach Alertmanager.
So in an incident that fires every alert, each coordinator does as much as before.

**A scraping Prometheus.** A scrape could subscribe for one beat only, which needs no change of its settings. But it would wait while thousands of queries were answered, and at the documented interval of 2 s it saves nothing.
With `share=own` a coordinator gives only its own queries. The cost is that a query's `instance` changes when its home does.

**Sharing at every number of queries.** Then a small installation would have each query's history at only one coordinator, to save a few milliseconds a beat.

## Wrong guesses

- That repeated drafts were most of the cost at any size. At 2,000 servers, 1 to 5% of a steady beat's drafts were repeats, since a replay's partials all arrive at once. So those two changes could not be timed there.
- That every coordinator could be the home of a query whose zone has no owner. A query that was too slow at one then never stopped being measured there.
