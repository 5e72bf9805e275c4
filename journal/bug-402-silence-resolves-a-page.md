# Bug 402: silence resolved a page

Found by the reviews of alerts and clients, of the promises on real processes and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** Two servers were at fault. One died, the other recovered, and the page was resolved. So was the page of one silent server, after a
change of its bound and a restart. A restarted coordinator let go of a server that died during its own `for`, and a suspension forgot every witness.

**The cause.** Nothing recorded that an alert had fired, or whose silence it waited for. A witness was released as soon as the alert fired without it.
A ranking, the page's annotations and a special case for groups of series each made up for that, and each had holes.

**The fix.** The catalog keeps an `Episode` for each group that fires, with the members that have been missing ever since. Any other missing member holds it open.
[alerting.md](../docs/alerting.md#when-an-alert-starts-and-ends) has the table of its states.

| class | its part |
| --- | --- |
| `QueryEpisodes` | follows the table, by the answers that clients are given |
| `Episodes` | keeps them within limits, and ignores a change that was decided on an older version |
| `EpisodeHolders` | keeps the group from being clear while a member holds its episode |
| `PageVerdicts` | ends a page when its episode has ended |

A coordinator's own `Witnesses` cover the moment before the catalog has the episode, and the episodes that it has no room for. Nothing releases one once the alert has fired.
The [earlier entry](ending-alerts.md) rejected the catalog because an agent could choose the rate of writes. So
each coordinator has one write of about 40 KB under way at a time, in which queries take turns, and the room of each query and token is limited.

**The tests.** `EpisodeModelTest` compares answers and pages with a model of the table over random histories. It found two faults in the first version of this fix: a draft
undid what had shown a server to be innocent, and a coordinator that had missed the end of one episode narrowed the next. There are also
`episodes.test`, `EpisodesTest`, `ReconcilerTest` and `WitnessHistoryTest`. Some tests asserted the release of a witness, and now assert that it stays.

**The cost.**

- A bystander that dies during an incident holds the page until it is heard, retired or in maintenance. Nothing shows that it was innocent, and the ranking is not used for that.
- A sum's witnesses must all report at one instant, since two servers that take turns to be silent can each be under the threshold with the rest. If some server is missing at every beat, its page stays open.
- Each start and end is one catalog write from each coordinator, and a page ends only after that write. The catalog grows by at most 9 MB. The command and the snapshot need protocol version 6.

**The attack.** The model's coordinators all heard the same servers, and their writes took no time. `EpisodeRacesTest` drops both assumptions, and demands a page for as long as a server
that made the alert fire has not been heard to be well. It, and a reading of the limits, found six more routes. Each is mended, and that test failed before.

| the route | the rule now |
| --- | --- |
| A beat was answered `clear` without a server, whose late report then made it fire. That began no episode. | A firing outweighs an end of the same instant. |
| One coordinator had found a server innocent, and only the other heard it at fault later. | An end is dated by the instant at which the first innocent server went missing. |
| One coordinator excused a server that the other had heard, and ended the episode before the other's write arrived. | An end records whom it overlooked, and a coordinator that knows better opens it again at once. |
| A server ceased to be excused because another coordinator had heard it at fault, and was then taken for one that had been heard innocent. | Innocence is counted from all that were missing, excused or not. |
| With 2,900 servers already missing an episode was too large to keep, and with 600 a query had room for about forty. | An episode is kept without its list of the excused if need be, and lists get half of the room. |
| A page from before the upgrade was ended by a later episode, which had excused its silent server. | Such an end does not count while the page's server is missing. |

These rules have costs. When coordinators disagree, a page may be resolved for a moment and then start again. An episode without its list waits for every missing member once all
the coordinators that saw it begin have restarted. So does a page from before the upgrade that never fires again. Both name those members in `waiting_for`.

`episodes-of-series.test` tried groups that no answer lists, through a restart and a retirement, and found no route. Nor did a reading of the paths of suspension and lost quorum.

**A second attack** took up the episodes for which the catalog has no room. A coordinator that restarted answered `clear` while their servers were silent, and a later episode excused those servers and ended the page.
One mark for all such groups had been rejected, since only an instant with no member missing could clear it. But the mark can be an episode itself, with a list of the excused, and need hold no group that has its own.
That is the query's overflow, which `Overflow` begins, narrows and ends. `EpisodeOverflowTest` fires 2,100 groups in the simulation and restarts every coordinator. `EpisodeRacesTest` runs its random histories
with a full catalog too, and has the later episode.

Its cost is that groups which never fired are unknown meanwhile, if they lack a member that is not excused. [Bug 835](bug-835-overflow-outlasts-its-incident.md) confined that to the groups that have the same members.
`RecordEpisodes` and the snapshot have one more field, and the catalog grows by at most 1 MB and a few bytes for each alert.

The replaced checks of pages, notices and witnesses, and the model's test on its shared cluster, were reviewed. Each asserts what it did, or more.

**A third attack** read the overflow's beginning, narrowing and end for a lost firing, a loop of writes between coordinators, and a query without a tolerance that is held. It found none.
But an overflow could outlast its incident for good, which was [bug 835](bug-835-overflow-outlasts-its-incident.md).

**A fourth attack** compared the result with what version 5 promised. It found [bug 950](bug-950-end-without-a-list.md), and two promises that the fix had dropped. Both hold again.

- A coordinator that had not seen an alert fire used to learn of it from its page. Without that, it answered `clear` for as long as the page waited: after the crash of the page's sender, and after every upgrade.
  `PageVerdicts.episodeShownBy` now makes an episode of such a page. The coordinator follows it at once, and records it if the catalog can keep it. `EpisodeRacesTest` shows the crash, and `AlertmanagerTest` the upgrade, with a real Alertmanager.
  Such an episode excuses nobody, since a page's `missing` does not say who was missing all along. So its cost is that the alert waits for servers that were dead before it, until they are retired or the query is changed.
- A max without a ranking named a server that went missing only in `waiting_for`, which templates cannot use. It is in `servers` again, as `PageEndsTest` shows.

## Why the rest cannot be mended

What only one coordinator has heard is lost if it crashes before its write is committed. If a max fires again during its episode, that is written at once (`EpisodeRacesTest.aRelapseIsWrittenAtOnce`), but the last beat of a longer firing, or any in an overflow, is written a beat later. The others then answer `clear` over those that report, which `EpisodeRacesTest` shows as an expected failure.
They learn better from its page within 15 s, if it sent one. They cannot if the group has an episode by then, which has excused that server or found it innocent, since every coordinator overwrites a page's annotations.

Take two histories. In the first, a server's last report is at fault and reaches only coordinator A, which crashes. In the second, that report is lost on its way, and A crashes at the same moment.
The catalog and every process that is left have had the same messages in both. In the second a tolerance promises `clear`, so they answer `clear` in the first.

- The cautious answer is to take every member that is missing when a coordinator goes for a witness of every alert, since A may have heard any of them. A large fleet always lacks some servers, so one crash would leave every tolerant alert unknown until they were all retired.
- A could withhold `firing` until its write is committed. That was tried, and loses pages: see below.
- The others could read Alertmanager before each answer. That would shorten the 15 s, but A may have crashed before its post too, and no answer could be given while Alertmanager is away.

**A review** found that this argument had covered too much. A firing that was never written at all was [bug 957](bug-957-innocent-server-at-fault-again.md), and is mended. It agreed that the others cannot tell the two histories apart.
But that is no proof that nothing can be done. If A tells nobody before its write is committed, a client cannot tell them apart either, and no promise is broken. So the rest stays open because that attempt failed, and not because it is impossible.

The attempt held back each firing answer of a tolerant alert, and with it its page, until the catalog had its episode. It must be the whole answer, since `reported` shows the firing too.
These are the results in the simulation, with three coordinators 80 to 220 ms apart, and no crash.

| alerts that fire at once | servers missing | the last firing is later by | alerts whose answers lapsed |
| --- | --- | --- | --- |
| 1 | 0 | 0.2 s | 0 |
| 1,000 | 0 | 0.8 s | 0 |
| 100 | 300 | 4.1 s | 76 |
| 300 | 300 | 5.7 s | 276 |

When the fault of the third row lasted one beat, 52 of its 100 alerts never fired, since their answers expired while they waited. Without the change all fired, and no answer lapsed.
One token's episodes would hold up another's alerts in the same way. That is worse than the bug, so the change was dropped.

- To hold back only the page helps nobody. A client still sees `firing` and then `clear`, and the others lose the page from which they now learn.
- To hold back only the answer keeps the lapses, and the page still shows the firing.

### One small write for a beat's firings

A second prototype held back each firing answer only until one small write for all of its beat had been committed. It kept nothing of that write, so it shows the idea's best case. The regions were the same.

| case | the firing is later by | answers that lapsed |
| --- | --- | --- |
| 1 or 100 alerts, with up to 300 servers missing | 0.16 s | none |
| a write at every beat, while a server dies at every other beat, or with 1% loss | 0.16 s | none of 300 |
| 20,000 writes of clients wait at each coordinator | 1.8 s | that beat's, at every coordinator, for 0.8 s |

So the wait is bearable, and **this fix has not failed. It has not been built.** It needs three more parts.

- The write must go ahead of those of clients, or one token could hold up another's alerts.
- If its writer crashes before the lists follow, the others know only that the query fired. They must then wait for every missing member of it, as for an overflow that excuses nobody.
- A max needs the write at every beat, since another coordinator can end its episode at any. So a crash during a long incident would often leave such a mark. The write must then say enough, such as whom its answer lacked, for the others to see that they know as much.

## A third attempt, which was undone

The three parts were built (d7f9e1b6 and 8733e4a5). A firing was held until the catalog had it, or until the beat's deadline, and killing every coordinator just after it then cleared no alert. To wait beyond the deadline made answers lapse in 8 of 521 trials.

A tester then found two new bugs with real processes, neither of which needs a crash:

- A held firing and the `clear` behind it were given in one batch, so short firings reached neither watchers nor Alertmanager. With the catalog 300 ms away, 2 to 4 of 20 were paged, against 17 to 20 for the same alert without a tolerance.
- A firing that replaced an answer of the same instant had no deadline. With a catalog's disk that took 900 ms, a tolerant alert fired in at most 2 of 12 answers, against 10.

Those are worse than the bug, so the attempt was undone. **A fix is left to try:** the same, with a released firing that stays the latest answer for a while, and a deadline for every held answer.
