# Behind is not broken

[Two runs](a-million-with-threads.md) collapsed: a million servers never enrolled, and a quarter of that never recovered from its faults. Both had been blamed on the wrong thing, from a profile of the whole run.
**A profile of a collapse shows what keeps it going. Only one that is cut by time shows what began it.** All shares below are of one coordinator's thread, from those runs' flight recordings.

## The million

| seconds after its start | what the thread did | why |
| --- | --- | --- |
| 5 to 26 | 60% applied the log, and over half of that was the holds of [pending writes](relays-as-witnesses.md). | Each record of witnesses rewrote all 4,300 zones, and each new zone or change of the roster walked them. Peers that were late with the log caused more records. |
| 22 to 40 | 55%, and then 94%, was `ZoneAmender.mayJoin`. | A coordinator that was behind had no confirmation in time, and took that for an outage of the catalog. So it amended its zones with all of its 40,000 or so waiting servers, and searched every zone for each. |
| from 40 | 62 to 76% was greetings. | See below. |

A turn of over 3 s stops the heartbeats, and the first coordinator was evicted at 26 s, "its heartbeats have stopped". The recorded one was evicted at 30 s, inside that search, and ran no poll until about 38 s.
Neither amendments nor witnesses existed at `19d3f159`, which is the regression.

**We had guessed that a greeting's size broke its link.** That happened 126 times, and first a minute after the first eviction. The loop was another.
A greeting was made when a link was dialled, and a dial is given up after 3 s without an answer. Fifteen greetings took longer than that, and a handshake needs several turns. So each link was dropped before it had opened, and was dialled and greeted again.
The logs agree, with 332 reports of a connection that timed out, but this is from reading the code and was not reproduced. A dead peer was likewise greeted five times a second, which took 10% of a survivor's thread in the quarter.

| change | what it removes |
| --- | --- |
| `ZoneWitnesses` keeps one floor for all zones, and counts their oldest revisions. `HoldRules` looks only at the zones that differ. | the walks of all zones for each entry. Snapshots have the same bytes |
| A coordinator that is catching up records witnesses at most twice a second. | records that grow with lateness |
| An owner that is catching up amends no zone. | the cause of the evictions |
| In a real outage, an owner seats at most 1,000 runs a beat, and finds each by an index. | the same collapse, if a fleet starts during an outage |
| A peer that left a link unanswered is greeted only once it has accepted the next. A poll begins no greeting after 1,000 frames. | the loop |
| Lists that are handed on name 3,000 runs, and count the rest. Each is cut and encoded once for its beat. | five names for each zone, beat and peer |

A counted run is still missing from every query that its zone's shared labels allow, so no bounded answer leaves out more than before.

**Not chosen.** Greeting every link only once it is accepted is simpler, but adds a round trip to each ordinary reconnection, when eviction is near on long links.
Sending only one beat's lists is unsound: the receiver drops those of a beat that has ended, and does not carry a late list forward.
A greeting still has five versions of each amended zone, which is large only after a long outage with much churn.

## The second million

With those changes (`daab52f5f`) the million enrolled in 180 s, with 15 evictions on the way. It then shed 343 of 375 queries, and was 6% usable with no offence. One machine of the fleet lagged by 105 s, which may explain many of the silent servers.

| what the logs and one recording showed | change |
| --- | --- |
| Fifteen evictions were of owners that "report that they are unhealthy". They counted as catching up only for a second after 10 ms of entries, and we infer that their turns were longer than that. | An owner whose polls are late is also only behind if the log has given it an entry within 3 s. |
| Those owners also amended their zones. Deriving the rosters was about 45% of the thread from 100 to 180 s. | The same rule, and no zone is amended while there is no query. |
| One coordinator spent 1.2 cores on handshakes for good, and every dial of it timed out. So an evicted one could not join again. | [Bug 4162.](bugs/bug-4162-a-backlog-of-dead-connections.md) |
| A retirement searched every owned zone that had changed: 6%. | Each zone keeps the ids that it has lost. |
| Each relay's news had all owned zones assigned again: 6%. | An owner of over 50 zones assigns only that one, and all at each review. |
| The status compared every member of each changed zone with its pins: 4%. | It compares the members that have changed. |
| Each partial rebuilt the map of late sources: 3%. | They are looked up when they are needed. |

The shares are what those parts took, and not measured gains. With almost no query served, the threads were 50 to 68% busy, and all follow the level of the worst. Shedding cannot lower that load, so it sheds nearly everything.
These are the largest parts that are left, and every coordinator does them for the whole fleet:

| share | what | what to try |
| --- | --- | --- |
| 13% | applying the log | fewer, larger changes of the roster |
| 11% | `InstantRuns.at` goes through every zone's list again when any has changed. | Keep each zone's result until its list changes. |
| 10% | Each changed server is passed down the index of selectors. | Do that on the workers. |

## The cold start

The unanswered status had [a cause of its own](bugs/bug-4161-the-status-waited-in-line.md), and three cold starts of `kestrel` since have not shown it.
They still miss 20 s: 99% were bounded after 34.4, 29.3 and 49.8 s, at `0ab8b4523`. The coordinators were healthy only after 16.2, 8.8 and 23.9 s, enrolment took 3 to 5 s, and the paced puts 14.5 to 21.6 s.
So enrolment is not the cause at that size. Faster puts would save about 12 s, but pacing is what keeps a burst from overloading the cluster, and was left as it is.

## The quarter

We had written that three coordinators could not catch up after the kill. By time, the run says otherwise.

| seconds | event | answers usable | a thread's load |
| --- | --- | --- | --- |
| 135 to 144 | calm | 99% | 77 to 86% |
| 144 to 153 | one is killed | 71% | 93 to 96% |
| 153 to 180 | it returns, and takes its zones in three waves; queries are shed | 81 to 90%, at the usual age | falling to 64 to 93% |
| 180 to 189 | the catalog is away | 83% | 55 to 93% |
| 189 to 207 | the catalog is back | 66%, and then 27% | 90 to 98% |

So shedding did hold the kill, though not within 4 s, and the collapse was [bug 4160](bugs/bug-4160-spikes-derived-the-roster-again.md). The run has not been repeated.

**Evaluators for gauges were not built.** Answering is 23% of the thread, and that is all that they could take. Estimates and notices need a gauge's results beside the plans, so each result would have to come back.
Each evaluator would also hold 200 MB of catalog and apply the log again. That is no small change, and a fifth coordinator gains about as much.

## Active relays

A zone's first relay to connect becomes active, so one of the bench's processes often did the work of two. A real relay serves one zone, and a coordinator cannot tell which relays share a process. A change of relay also costs answers.
So the product is unchanged. The bench's layout already divides the zones' first relays evenly, and those now get 3 s of lead, in processes of 20 relays or more. Its gain has not been measured.
