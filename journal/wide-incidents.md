# Every series of a wide incident pages

**The problem.** Only the series that an answer listed got rows ([bug 1624](bugs/bug-1624-wide-incident-pages-in-part.md)). With five full disks on each of 60 servers, three teams of five heard nothing.

## Series that agents judge

| option | result |
| --- | --- |
| Longer lists. | Not built. Every wait and end would work unchanged, but each relay would send every series at fault at every beat, for every alert, just when the fleet is in trouble. |
| Recall every member at every beat. | Tried earlier. It did nothing for a `for`, and its work had no limit. |
| Recall in turns. | The first plan. It was dropped because last values no longer travel by recalls. |
| **The zone's owner asks its relay for the next few servers' series.** | The relay folds one subject again, as for a probe, and replies with about 500 series. An owner takes 16 such turns at a beat, however many alerts and zones want one. |

The same replies end the rows, so `OwnServers` lost its recalls. Every coordinator used to recall 500 rows' servers at each beat, and now only the owner reads. So every coordinator follows such an alert while it has rows.

A reply is used at the alert's next review, and keeps its own instant. Reviewing at once would save a beat, but 16 replies would each have had 6,000 rows gone through again.

**The wait** comes from the agent's `Streak`, which is asked when a series is first read and again when its wait should have run. Sampling it at each turn would have let a series that dips between turns fire. Counting from the first turn would have lost the wait at each failover.
The agent's record ends at its restart, so such a wait starts again then. It knows nothing of maintenance, so beats of a window that has just ended can count.

**The value** is kept in the row. Only the owner reads it, but every coordinator posts the page, and they would have taken turns at erasing it.

## A wrong guess, and a worse bug behind it

The first version also followed a listing through `or`, for rules such as `used > 90 or absent(used)`. Its test had no pages at all. Such a rule has no listing: its series are keys of a sum, which is exact up to 1,000 groups, and the answer was then unavailable.
So the 1,001st series stopped every page of the rule from starting or ending. An alert's answer now lists the gravest 1,000 and keeps the others' verdicts unlisted. What is left is [bug 3060](bugs/bug-3060-wide-incident-of-a-mixed-condition.md).

A firing that is read a beat late must not excuse its own server, which may have died since. The first version excused nobody then, and `PageOverflowTest` showed an overflow that waited for a server which had been dead all along.

## Silent servers

`leeway_source_up == 0` named 200 servers. Coordinators know them all without asking, so they now judge up to 6,000, which is about an alert's room. With 6,300 of 7,000 silent in the simulation, all 6,000 pages opened at the beat at which their wait had run.

## More than one report can list

With 600 origins down on one HAProxy, the agent gave up the whole expression ([bug 3301](bugs/bug-3301-over-500-at-fault-on-one-server.md)). These were weighed by argument.

| option | result |
| --- | --- |
| Raise the limits of a report. | Origins fail for a whole site at once. 200 proxies would send their relay 8 MB in one beat, and lose every other query's values with it. |
| Report the first 500, and mark the list as cut. | Rankings, quantiles, last reports and replays read the same row, and each would be wrong until it knew the mark. |
| **Stay missing, and have the agent give the list when it is asked.** | No reader of a report changes. The cost is bounded by the same 16 turns a beat, and is nothing in calm. |

The agent already kept a streak for each series of a condition, so that is the list, and each part says since when its series have held. No `StreakRequest` is needed, of which a relay passes only 100 a second.
A report says only that the list certainly has series, which is evidence enough for an alert without a `for` to fire.

Two traps were seen before they were tested. A server's last report is from before it overflowed, so if it then died, a tolerance would have ended all its pages. And several coordinators ask one agent before the alert has a row,
so they could use up its relay's allowance together at every beat. A read now goes on from the piece that it had reached.

In one run of `testing/prometheus/inputs.py`, on three cores of a busy machine, all 2,000 origins of a real HAProxy were set down under a `for` of 10 s. A real Prometheus had all their pages in Alertmanager after 13 s, and Leeway the same
pages 12 s later. When 1,300 recovered, Prometheus took 4 s and Leeway 16 s more. When the rest did, they took 2 s and 2 s more. No page of Leeway's ended and began again. A second run gave 14 and 12 s, 2 and 22 s, and 2 and 1 s.

A rule that tests nothing, such as `failed_unit for 5m`, has no streaks until a coordinator asks for one. Keeping them for every list would have charged each ranking for it.

## What each change gains

`WideIncidentsTest` has 1,500 series on 60 servers in two zones, and 320 silent servers of 700. Each row needs only its own change.

| change | rule | pages before | after |
| --- | --- | --- | --- |
| turns | `used > 90` | 116 | 1,500 |
| turns and streaks | `used > 90 for 20s` | 200 | 1,500 |
| verdicts beyond 1,000 groups | `used > 90 or absent(used)` | 0 | 1,500 |
| naming all the silent | `leeway_source_up == 0` | 100 | 320 |

`RandomWideIncidentsTest` judges each start and end by its own record of 1,920 disks, through restarts and deaths. With 960 it missed a planted bug that ended the pages of servers which a reply did not cover, since each zone then fitted in one reply.

**On real processes,** in one run on four busy cores, three coordinators had 5,000 series at fault on 200 servers, under a rule file's `for: 20s`. The alert's room took 4,272 pages, each with its own value, and `LeewayAlertsWithheld` stood for the rest. None ended early. When half the servers recovered, the pages were right after 19 s, and when all did, after 8 s. Another query was bounded at all 144 beats.

## An independent test

Each case ran once, on real processes with a real Alertmanager, and was judged by the test's own record of the values.

| case | result |
| --- | --- |
| Eight rules, five with a `for`, fired at once for 4,578 series of 120 servers in three zones. | All had pages after 34 s, where the longest `for` was 30 s. |
| For a minute, series then flipped, agents crashed and returned, and a coordinator was killed. Then four servers died, and the rest recovered. | Of 10,000 starts and ends, none was early or false, and none was lacking. The dead servers' 138 pages stayed. |
| An unlisted series dipped, or its server was in maintenance, during a `for` of 40 s. | The wait started again, as for a listed one. So no beat of the window counted, though that had been feared. |
| Its agent restarted 20 s into that wait. | It paged 20 s later than a listed one, since its wait starts again. |
| A backup with 600 open pages was restored. | None ended falsely, but the unlisted [lost their values](bugs/bug-3203-restore-loses-pages-values.md). The 100 that had ended since the backup fired and ended again within 10 s. One that had started since, and was over, stayed for the 100 s that it was watched, since a cut list shows no group to be clear. |
| 23 usual rules, with windows of up to six hours, were applied to two new agents of a real node exporter. | There was one warning in five minutes, for the one rule whose collector had no value. Rule files allow partial windows, so none was `warming_up`. |

`PlantedBugsTest` now has two bugs of the turns. A third, in which every turn reads the same servers, escapes the script's seed. Its values change at every beat, so each series is probably listed at some time.

## A trial of overflowing servers and long keys

Each case ran once on real processes, with two coordinators and two relays in each zone. The first two had a real Prometheus and Alertmanager, and the last a mock Alertmanager.

| case | result |
| --- | --- |
| Five servers had 540 series at fault each, and an agent of version 12 had 100. A coordinator was killed as they overflowed, then a relay, and then the other of each as some series recovered. | The pages came to be exactly Prometheus's after each step. None of the 2,800 ended and began again. |
| Six servers had 200 series of about 220 characters each, under a condition that also needs an aggregate. | **None paged,** which is [bug 3540](bugs/bug-3540-many-series-of-one-server-in-a-mixed-condition.md). |
| 88 servers in two zones had 70 keys of 245 characters each, under that condition. | 2,800 paged, and stayed so while a coordinator and a relay were dead. With all 6,160 at fault, 2,847 paged beside `LeewayAlertsWithheld`, and their count was exact. Another query stayed bounded throughout. |
