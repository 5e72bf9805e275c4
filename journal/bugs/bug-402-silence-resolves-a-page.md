# Bug 402: silence resolved a page

*Replaced by [pages](../pages.md).*

Found by the reviews of alerts and clients, of the promises on real processes and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** Two servers were at fault. One died, the other recovered, and the page was resolved. So was the page of one silent server, after a
change of its bound and a restart. A restarted coordinator let go of a server that died during its own `for`, and a suspension forgot every witness.

**The cause.** Nothing recorded that an alert had fired, or whose silence it waited for. A witness was released as soon as the alert fired without it.
A ranking, the page's annotations and a special case for groups of series each made up for that, and each had holes.

**The fix.** The catalog keeps an `Episode` for each group that fires, with the members that have been missing ever since. Any other missing member holds it open.
[alerting.md](../../docs/alerting.md#when-an-alert-starts-and-ends) has the table of its states.

| class | its part |
| --- | --- |
| `QueryEpisodes` | follows the table, by the answers that clients are given |
| `Episodes` | keeps them within limits, and ignores a change that was decided on an older version |
| `EpisodeHolders` | keeps the group from being clear while a member holds its episode |
| `PageVerdicts` | ends a page when its episode has ended |

A coordinator's own `Witnesses` cover the moment before the catalog has the episode, and the episodes that it has no room for. Nothing releases one once the alert has fired.
The [earlier entry](../ending-alerts.md) rejected the catalog because an agent could choose the rate of writes. So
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

## The crash of the only coordinator that heard a server

This section and the next are as they stood before [the third attempt](#the-fix-of-the-crash), which mended most of it.

What only one coordinator had heard was lost if it crashes before its write is committed. If a max fires again during its episode, that is written at once (`EpisodeRacesTest.aRelapseIsWrittenAtOnce`), but the last beat of a longer firing, or any in an overflow, is written a beat later. The others then answer `clear` over those that report.
They learn better from its page within 15 s, if it sent one. They cannot if the group has an episode by then, which has excused that server or found it innocent, since every coordinator overwrites a page's annotations.

Take two histories. In the first, a server's last report is at fault and reaches only coordinator A, which crashes. In the second, that report is lost on its way, and A crashes at the same moment.
The catalog and every process that is left have had the same messages in both. In the second a tolerance promises `clear`, so they answer `clear` in the first.

- The cautious answer is to take every member that is missing when a coordinator goes for a witness of every alert, since A may have heard any of them. A large fleet always lacks some servers, so one crash would leave every tolerant alert unknown until they were all retired.
- A could withhold `firing` until its write is committed. That was tried, and loses pages: see below.
- The others could read Alertmanager before each answer. That would shorten the 15 s, but A may have crashed before its post too, and no answer could be given while Alertmanager is away.

**A review** found that this argument had covered too much. A firing that was never written at all was [bug 957](bug-957-innocent-server-at-fault-again.md), and is mended. It agreed that the others cannot tell the two histories apart.
But that is no proof that nothing can be done. If A tells nobody before its write is committed, a client cannot tell them apart either, and no promise is broken. So the rest stayed open because that attempt failed, and not because it is impossible.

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

So the wait is bearable. The fix needed three more parts.

- The write must go ahead of those of clients, or one token could hold up another's alerts.
- If its writer crashes before the lists follow, the others know only that the query fired. They must then wait for every missing member of it, as for an overflow that excuses nobody.
- A max needs the write at every beat, since another coordinator can end its episode at any. So a crash during a long incident would often leave such a mark. The write must then say enough, such as whom its answer lacked, for the others to see that they know as much.

## The fix of the crash

**Nobody is told that a tolerant alert fires until the catalog has that firing, or there is no more time to wait.** `LatestAnswers` keeps the answer, and those behind it, while it is among the `UntoldFirings`.

| part | what it does |
| --- | --- |
| `Firing` | Goes with the recorder's next write, and has a hash of each group that fired. The catalog dates their open episodes by it and gives them new versions, so no earlier innocence counts, and an end that is on its way is ignored. A long incident needs nothing more, so a crash during one costs nothing. |
| `FiringMark` | Is written only if the answer's episodes do not fit in that write, or another coordinator's write overtook them. No tolerance clears a group of its slots. Its writer lifts it when the lists have followed, and anyone lifts a slot that is clear over all its members. |
| `CatalogReplica.submitUrgently` | Puts the recorder's one write ahead of those of clients. |

A first version (d7f9e1b6 and 8733e4a5) was undone, because an independent test with real processes found that it lost pages with no crash. These rules come from that, and from attacks on the second.

| what went wrong | the rule now |
| --- | --- |
| A held firing and the `clear` behind it were given together. With the catalog 300 ms away, 2 to 4 of 20 short firings were paged, against 17 to 20 without a tolerance. | An answer that ends any group's firing is as late as that firing was. A firing is given at least 0.9 s before the next beat's answer must replace it, unless it comes later by itself. |
| A firing that replaced an answer of its own instant had no deadline. With a disk that took 900 ms, it was given at 2 of 12 beats, against 10. | No firing waits over 0.8 s, or over 0.1 s if clients have no current answer. None is dropped, and no wait lets an answer lapse. |
| The writes at every instant made a slow disk's confirmations later for all queries. | While a confirmation takes over 0.45 s, nothing is held and no `Firing` is added. |
| A step of the clock dropped a firing that had been offered after it. | The step is noticed before an answer is queued. |

The original scripts now give the twin alerts the same pages (19, 14 and 20 each), and the same firing answers at every speed of the disk. Killing every coordinator just after a firing cleared none of the four alerts that had fired.
A second test found [bug 1202](bug-1202-held-firings-of-groups.md).

**The tests.** `HeldFiringsTest` has the times of those rules. `FiringBeforeCrashTest` fires 40 alerts with 100 servers dead in the simulation, and kills the server at fault and every coordinator as soon as all have been told. Alerts were then `clear`, and none is now.
It also shows that no answer lapses behind 10,000 writes of clients at each coordinator, and that a later restart leaves no mark. `FiringRacesTest` has the single steps, and 1,000 random histories that end in such a crash.
It replaces the expected failure of `EpisodeRacesTest`, which gave its answer without asking whether it might.

**The cost.**

- Each firing answer of a tolerant alert is later by one catalog write, or by up to three, but by no more than 0.8 s. The answer that ends the firing is later by as much.
- While any such alert fires, each coordinator makes a write at every instant that it answers, of about 30 bytes for each query and 5 for each firing group.
- An alert that is answered more often than a write takes may not get a shorter list written until it stops firing, since each firing gives the episode a new version. Its mark stays meanwhile.
- A crash between a mark and its lists leaves those groups unknown until each is clear with nobody missing, unless some coordinator sees them fire too ([bug 1203](bug-1203-mark-outlasts-a-restart.md), which leaves a fourth case of this bug). A backup holds no marks.
- The last writes before a catalog is seen to be slow can put its confirmations out of step, as any write can. With a disk that took 900 ms, all queries were then bounded at 2 to 12 of 12 beats.
  Without this fix they were at 10 to 12, and at 4 after one ordinary put.
- An episode no longer ends at an instant at which some coordinator found it firing, but at the next.
- `RecordEpisodes` has two more lists, and the snapshot one.

### With and without the fix

A third test compared 1347a79c with 14a42718, with real processes on a heavily loaded machine. Unless a row says otherwise there were three coordinators, an Alertmanager, a catalog 80 ms away and 100 dead servers.
The fix was kept, since it turns wrong `clear` answers into `unknown`, and added no wrong answer in those runs. These alerts were cleared after the server at fault had died, in one run each:

| case | without | with |
| --- | --- | --- |
| A sole coordinator is stopped at the first firing. | 21 of 30, for good and with no page | 0 |
| All three are killed 0.3 s after the firing. | 264 of 300, briefly | 0 |
| A rolling restart begins 4 s after the firing. | 31 of 1,000, briefly | 0 |

A single alert was right either way. Four things are worse with the fix:

- If the server recovers during such restarts, alerts stay unknown and their pages open. [Bug 1203](bug-1203-mark-outlasts-a-restart.md) has the figures.
- After a short incident of 1,500 to 2,000 alerts, with servers missing and no other fault, most stayed unknown for 5 to 15 s. They used to clear at once.
- Firings came about 0.2 s later, and up to 1 s later with 2,000 alerts.
- While every answer ends some group's firing, a delay is passed on and grows. After one pause of the catalog for 0.7 s, answers were 0.93 s old, against 0.12 s. The pages matched the strict twin's to within one.

It did not try a catalog without room, a change of its leader, slow disks or partitions.

## Why the rest cannot be mended

Three cases are left, besides [that of a mark](bug-1203-mark-outlasts-a-restart.md). `FiringBeforeCrashTest` shows the first as an expected failure, and `FiringRacesTest` the others. In each, the catalog cannot take what one coordinator knows, and that coordinator crashes.

**The write is not committed in time.** The two histories above then differ only in what A has told. So A must not tell, or the others must answer both alike.

- If A does not tell, a slow or lost catalog withholds pages. But a page must start when a coordinator finds its alert firing, and an alert within its tolerance must be decided. A write can take any time, so any limit on the wait leaves this case.
  To wait without a limit was tried. In 8 of `TrialTest`'s first 521 seeds a firing alert then had no current answer, long after all faults had stopped, and with a slow disk it fired at 2 of 12 beats.
- If the others answer `unknown`, they do so after every crash or restart in which a server is missing, even if nothing ever fired. A tolerance promises `clear` there, and a large fleet always lacks some server.

**The catalog has no room**, for a max's episode or for an episode's list of the excused. The room must be limited, or an agent could choose the catalog's size. The cautious answers break other promises, as below.
That is no proof: each case has a finer record that was not built, since it would change how every overflow or unlisted episode ends, for a case that needs a full catalog, a partition and a crash together.

- An overflow is not dated by each beat. If one coordinator has found a max's server innocent, and another hears it at fault and crashes within a beat, that is lost. One date for all slots would let a site that goes on firing hold every other, which was [bug 835](bug-835-overflow-outlasts-its-incident.md).
  To count nobody as innocent in an overflow was tried. The expected failure then passed, but `EpisodeRacesTest` failed, since the witnesses of a max may be heard one after the other. The finer record is a date for each slot.
- An episode without its list is ended by a coordinator that saw it begin, by its own witnesses. Another that heard more opens it again, unless it has crashed.
  If nobody could end it so, its page would wait for thousands of servers that were dead before it began. The finer record is a digest of the list, which would show whether two coordinators know the same.

## A review of the argument

It had an independent review. **The first case is sound if A is cut off from its peers too, or if every coordinator crashes,** as in its test. It does not cover a slow catalog with peers in reach.
A could send its peers the firing and whom it lacked before it tells a client, and the two histories would then differ for them. That is left to try. So are the two finer records, and the digest in a mark, as the file says.

**Test today.** `PageModelTest.noPageEndsWhileAServerThatMadeItFireWasLastHeardAtFault` and `PageRacesTest`.
