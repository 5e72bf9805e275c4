# Bug 402: silence resolved a page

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
The recall of witnesses from a page's annotations is gone. The [earlier entry](ending-alerts.md) rejected the catalog because an agent could choose the rate of writes. So
each coordinator has one write of about 40 KB under way at a time, in which queries take turns, and the room of each query and token is limited.

**The tests.** `EpisodeModelTest` compares answers and pages with a model of the table over random histories. It found two faults in the first version of this fix: a draft
undid what had shown a server to be innocent, and a coordinator that had missed the end of one episode narrowed the next. There are also
`episodes.test`, `EpisodesTest`, `ReconcilerTest` and `WitnessHistoryTest`. Some tests asserted the release of a witness, and now assert that it stays.

**The cost.**

- A bystander that dies during an incident holds the page until it is heard, retired or in maintenance. Nothing shows that it was innocent, and the ranking is not used for that.
- A sum's witnesses must all report at one instant, since two servers that take turns to be silent can each be under the threshold with the rest. If some server is missing at every beat, its page stays open.
- Each start and end is one catalog write from each coordinator, and a page ends only after that write. The catalog grows by at most 9 MB. The command and the snapshot need protocol version 6.

**What is left.** An episode for which the catalog has no room is known only to the coordinators that saw it fire. One that restarts may then answer `clear` over those that report, though it does not end the page.
