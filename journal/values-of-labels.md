# The values of labels in profiles

A server with no last report counts in the groups that its profile allows. Where the profile cannot say, an alert is not clear.

## The problem

A [last report](last-reports.md) exists only for a question that the server was asked, and only while its relay or its zone's owner is left. Without one, a dead server counted for no group.
So `sum by (app) (req) < 50` was clear without an app whose only server had died before the rule was put ([2030](bugs/bug-2030-holders-that-were-never-seen.md)), or together with its relay
([3220](bugs/bug-3220-server-dies-with-its-relay.md)). For want of the same fact, `absent(running{role="db"})` paged in its holder's maintenance ([3221](bugs/bug-3221-absent-of-a-label-pages-in-maintenance.md)).
All three showed on real processes before the change, and none after it.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Such a server may have had any group. | Every new query and question with a `by` would be unusable beside any dead server. `TrueTolerances` requires an answer there. |
| Guess from the living whether the label divides servers. | One `db` beside ten `web` looks like a label with one value. |
| Write last reports to the catalog. | That does nothing for a query that is put after the death. |
| List every value of every label. | Each new customer would be a write, and no two servers would share a profile. |
| Compare the dead server's values with the groups in the answer. | `max by (app) (lag > 5)` has no group while all is well, so every dead server would seem to be the last of its app. |
| **List the labels that have up to 16 values, and compare with the other servers' profiles.** | Chosen. It uses the path that names already take to the catalog and into backups. |

The values are listed by metric. By job, a client's `calls{app="db"}` would make every web server a holder of the group `db`. Metrics that have the same values share one list.
A process keeps one copy of each list, and the search for holders goes by the names alone, so a zone still has few kinds of server.

Values get only the first half of a zone's room, and the room was doubled. So they cannot cost any server its names.

For a label that is not listed, an alert is not clear, but its listed groups are judged, so pages still start and end. A value over several groups is not usable if the server went silent after the query was put.
Otherwise it stays usable, and names the missing server. To refuse it would make a ranking of customers unusable from the moment it is put, in any fleet that always has a dead server. That was what remained of 2030, and [it is now refused](bugs/bug-2030-holders-that-were-never-seen.md#the-rest).

This replaces `LostReportFinder`, which subtracted a new relay's tallies from the old one's. That saw labels with many values, but failed whenever the zone or its owner changed.
At first that left a ranking by such a label usable beside a server that died with its relay ([3580](bugs/bug-3580-ranking-without-a-server-that-died-with-its-relay.md)).

## Measured

Each row is one `leeway replay --costs` of `leeway bench generate w --series --living --sources 3000 --queries 800 --seconds 135 --warmup 40`, before and after this change alone, on a busy machine.
Costs are of one coordinator from the 25th beat on. In the last row, six more servers were cut off at the second step and all queries were put from the sixth, so that none of those had a last report.

| workload | usable | messages from sources, % of streaming | messages into coordinators | median beat | allocated in a beat |
| --- | --- | --- | --- | --- | --- |
| seed 7101, an earlier draft | 99.78%, 99.78% | 12.581, 12.583 | 2.586, 2.607 | 62 ms, 67 ms | 31.3 MB, 31.6 MB |
| seed 9203 | 99.30%, 99.28% | 19.576, 19.605 | 1.328, 1.280 | 98 ms, 96 ms | 54.2 MB, 54.3 MB |
| seed 9203 with six dead | 99.27%, 99.26% | 19.599, 19.616 | 1.397, 1.423 | 103 ms, 104 ms | 57.4 MB, 60.9 MB |

None had an offence. In the first row, profiles went from 0.013% to 0.018% of streaming's messages. In a profile of the last workload, the new search took 2.5% of the coordinators' time.
In the second row, the answers that were lost were differences of two rates, and were not traced. None of this was measured at full size.

The profile of a real node exporter (1.5.0, with 877 series, in a container with few devices) took 2,232 bytes, against 1,145 from an agent of version 12. That is three datagrams instead of two.
It was the same in two backups over three minutes apart. A machine with more devices has a larger one.

`TrueTolerances` no longer excuses a server whose last report may have been lost. With that, 9 of its 30 seeds failed on the first draft, and none does now.

## Wrong guesses

- **The first draft changed nothing for the marked test.** The relay did have a last report of the dead server, which said that it had been asked ever since it joined and had given nothing. But no question had existed then.
  A relay now says so only of a question that it had within five beats of the joining, and a coordinator believes it only while the server is warming up.
- A silent zone's last tally hid the servers that it had lacked and that had no last report. The tally now names them.
- Two OTLP senders of one job each added a list of their own, without limit. Lists of the same metrics are now joined.

## What was meant to go, and stays

| class | why it stays |
| --- | --- |
| `RestingHolders` | It is the rule for `absent` itself, and reads nothing but profiles. |
| `OwnGroups` | It ends one server's page beside a dead server that has no last report. Profiles have no values of samples, so they cannot. |
| `Unjudged` | It asks for how long a living server has failed, which is in neither profiles nor last reports. |
| `PartialWindows` | Only a flag on each reading could replace it, and agents of versions 11 and 12 send none. |
