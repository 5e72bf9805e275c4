# A page is one row of the catalog

## The problem

Five known issues could lose a page or end it wrongly (402, 403, 405, 1203, 1280). "Who may be at fault" was kept in six places: witnesses, episodes, marks, overflows, overflowed groups and
Alertmanager's annotations, which were read back. Each patch had made pages harder to end, until the opposite fault was the ordinary one. A sum's witnesses all had to be heard at one instant,
which never happens while some server is always joining or rebooting (1411, 1412). A stall of 3 s in every 25 kept `for 30s` from ever paging (1413).

## What was chosen, and what each part gains

| change | by itself it mends | it costs |
| --- | --- | --- |
| A tolerant alert fires only under an open row, and a page ends through `closing`. | 402 and 1203. Marks and the holding of answers go. | One write before `firing`, and one beat before the end. |
| A missing member counts as it was last heard. | 1411 and 1412. Witnesses, and the rules of innocence for a max, go. | A relay keeps one value for each server and question. A round trip to it at each beat at which only the missing hold a page. |
| The row records the wait of `for`. | 1413 and 1414 | Up to 16 writes for a wait, or one in 30 s. |
| The sender only posts, and ends stay in the catalog. | 1280 and 1416 | A page that no catalog recorded is not ended, and lapses in a day. |
| A post of ends is written to the catalog before it is sent. | 405 | Two small writes for each batch of ends, at each coordinator. |
| Groups without room share a row that is itself a page. | 403 | Those groups have one list of the excused between them. |

`PageModelTest` searches the product's own `PageRules` over four beats, two servers, and writes that commit at any time or never. It finds a wrong end if a firing is told before its write,
if a page may end on evidence from before its `closing` was committed, or if silence is taken for health.

## What was measured

- The code of alerts went from 5,858 lines to about 4,500, with the relay's part. The aim was 3,000.
- The scripts of bugs 1411 to 1416 are clean, with real processes.
- In one recorded run of 120 s under faults, none of 325 pages ended without evidence. Two of 351 were numbered, so an end in doubt is not rare while coordinators are being paused and cut off.
- When 25,000 groups fired at once, reviewing every alert after each write made 47 GB of garbage, against a limit of 10. A wide alert is now reviewed after its last write.
- The relay's cost of keeping last values has not been timed.

## Options

**Where last values come from.**

- *From the coordinators' own history.* If every member has been heard at some beat of a run of failures, call the alert clear. It needs no message, and is right for a max. It is wrong for a sum:
  two servers at 300 each, against a threshold of 500, end the page by taking turns to be silent. `silence-changes-nothing.test` keeps that case.
- *In every digest.* No round trip, but every zone with a dead server would pay at every beat, for every term, to serve the few pages that are about to end.
- *Asked for at one beat and used at the next.* With 60,000 servers and 1% replaced a minute, 18 go missing at each beat, so some value would always be a beat too late.
- *Asked for and used within the beat* (chosen). The answer is given as unknown, and again when the values come. They are asked for after the instant, so no earlier firing used a later one.

A relay vouches only for what it counted in its present session. To date each value and compare it with the latest firing would keep more through a failover, but needs a write for every firing beat, which is what marks were.

**How a joiner is excused.** A coordinator could add it to the row's list, but that write may commit after another coordinator has heard the joiner at fault. So lists only shrink, and the relay says that the server joined
in its session and has given nothing. A server that has moved from another zone looks the same there, so this is believed only if the coordinator saw it go missing in that zone.

**A late end.** To number every page is simplest, but a silence that was made from a page has all its labels, and would not match the next. To number a page after the sender's own failed post is not enough,
since another coordinator starts the next page. So the doubt is in the catalog before the post leaves.

**A pause in `for`.** A coordinator that was cut off remembers that the condition had held, while the others have since seen it fail. So its pause counts only while the catalog still has a row from before that beat.
The wait is not written at a clean stop, since the bundled catalog stops in the same moment. That loses at most a sixteenth of it.

**How near to a firing a pause may be.** At first an alert fired at the first beat after a pause. In five recorded runs, 9 to 187 answers each then fired across a beat at which the condition had truly failed, with windows of 3 to 8 s:
one stall was most of such a window. To allow no pause brings back 1413 and 1414. To allow a share of the window, say a quarter, still lets a single beat after an outage fire. So the last 10 s must be unbroken, much as
Prometheus waits out a grace period after it restores a wait. That costs up to 10 s after each pause, and an alert that lacks evidence every 10 s stays unknown. A longer window can still span a failure that nobody saw, and the recorded runs have no such window.

**A copy of an acknowledged end.** No dates make an end harmless. Alertmanager 0.25.0 closed an open page on an end that was dated before its start, on one that overlapped it, and on one with no length.
It kept the page only on a post without `endsAt`, which ends nothing. Pages could instead lapse unless renewed, but then an outage of the coordinators would end them all. So the page is posted again within 2 s, where it took 15.

## Wrong guesses

- That a server which the latest roster lacks has never given a value. One that has just been retired still counts for a beat or two, and the simulation caught the alert clearing early.
- That it was then enough to wait a beat for such a server, and for one that had just been enrolled. In a large fleet there is one at every beat, so a page never ended. A test that asserted the 10 s failed on a busy machine, where its joins came late in the beat.
  A missing server is now looked up in the roster of the instant (`PagesInALivingFleetTest`).
- That a fired alert may pause whoever is missing. With its only culprit retired and an excused server silent, that server's first bad beat fired at once (bug 1090 again). A beat now pauses only if someone who is not excused is missing.
- That the model needed only one answer from each coordinator at a beat. It then found nothing wrong with ending on evidence from before the close. An instant is answered several times, and with that the search finds it.
- That a row belongs to its query whatever that asks later. After `by (site, app)` became `by (site)`, an old row stood in for the new group, and made it clear. Such a row now just ends.
- That any missing member should pause the wait of an alert with no tolerance. In the recorded run, one silent server let such alerts fire across beats at which they had failed. It now takes a silent zone.

## What the recorder saw end

Two recorded runs broke the recorder's checks of ends. Each breach was traced in its record.

| seed | breach | cause | wrong? |
| --- | --- | --- | --- |
| 16301 | Five pages ended at 34.7 s, and 45 answers were clear without `a3`. | `a3`, the only server at fault in its site, was retired by an operator from 31.4 s. Its agent lived, so it was at once missing as a new server. The lagging server `c4` was in another site. | no |
| 16301 | The command line printed an expired answer. | It was paused in the middle of a burst, and this was the very next line. The recorder read it 6.4 ms after the pause, and allows 5 ms for that. It was withdrawn 3 ms later. | no |
| 16205 | A median was clear without `b5`, at three coordinators. | A server that had been missing came back with a low value, and the recorder still left it out. The true median was 1,038, under the threshold of 1,100. | no |
| 16205 | A maximum was clear without `a3`, at two coordinators. | `a3` was at 92 at that instant, and had last been heard at 92. The answer came 1.8 s late, and the relay recalled the next beat's value, when it was well. | **yes** |

An earlier check had taken the last for a matter of words. But the alert was clear at an instant at which it held, both truly and as last heard.
A relay now recalls no value for an instant before the value's own. That costs nothing, since the next answer hears the server.

## A recall of the wrong question

Work on silent targets showed, by reading, another way for a dead server's page to end. A script then confirmed it.

A relay keeps last values by its question, and says "has given nothing" of a server that joined in its session and has no entry. The question is specialised if all of a term's members in the zone lack a label that it tests.

- The recall worked that out from all the zone's servers, and the layout from the members. So one server with the label, which was no member, made the recall ask a question that had never been put.
- A member that joined with the label changed the question. If another query kept the old one, nothing marked the dead server's values as lost.

The recall now makes its question as the layout does, and a value counts as lost if the question has changed since its server went missing.
A rule at the relay, that only a question older than the server can say "nothing", was not enough: a third query may have put the new question long before.

## Following the missing

With 16,000 living servers, a tenth of a coordinator's thread went on building each paging alert's map of missing servers anew at every beat, mostly in lookups by id.
It now touches only the lists of those zones whose missing members have changed. The gain has not been measured.

## A revived page that nobody ended

In an audit over lossy links, a page ended and came back 0.9 s later with its old start. Every coordinator was restarted 6 s after that, and the page stayed for the 97 s that were left. It would have stayed for a day.
A start that is on its way can always overtake an end. The fault was that only its sender's memory knew to end it again, while the catalog said that the end had been delivered.

| option | outcome |
| --- | --- |
| Repeat every end each 15 s for 16 minutes, much as Prometheus does. | A page that starts while an end is being posted gets a number, which breaks its silences. That would be 64 times as likely, with two writes each time. |
| Have a coordinator that starts send the recent ends. | It does not help if the sender never returns, and after a long outage no end is recent. |
| Record each post of a start in the catalog. | It costs two writes every 15 s for each coordinator, and delays every page. |
| **Post each end once more after 15 s, and record that too.** | A sender gives up on a start within 13 s. The record is one more name among the end's receivers, so no stored format changes. |

A start that a proxy holds for longer, and whose sender has stopped, can still revive a page until it lapses.

The race was also more likely than it had to be. A page that has relapsed is posted every 2 s, and any page is posted when its servers change, as they do when its trouble ends.
A page that is closing is now posted only to renew it. That gain was argued and not measured.
