# Who counts: runs, and the list in the digest

## The problem

Ten known issues (212, 811, 915, 1012, 1243, 1315, 1319, 1340, 1360, 1362) and three new bugs had one cause. Any hello rewrote its id's entry, changes were ordered by three hosts' clocks,
and news of a server reached answers by a race with the catalog. No news was taken for good news, so each case that lost the race had been given another channel for the bad news:
stand-ins with four kinds of id, an annex, pending, overdue and outdated applications, crowds, comebacks and newcomers. Joining was 22 files in five modules.

The new bugs came from running an autoscaled fleet. Servers that waited for their keys were left out of bounded answers for 34 s, and for good with an expired token (1401).
One join without a quorum took `reported` from its whole zone (1402). A goodbye was forgotten after 30 s of outage (1403).

## The options

| option | why not |
| --- | --- |
| Go on mending cases. | The entries of 212 and 811 show fixes that caused further bugs (870, 881, 915, 916, 972, 1120, 1121). |
| A flag in the digest that somebody is joining. | That is bug 1120 again. If 1% of a million servers are replaced each minute, 28% of 1,000 zones carry it at every beat. |
| A record of only an id and its labels. | An exhaustive search of one id and three runs breaks it: a restart is told that it is ready, and the old run's late goodbye removes it. |
| **A record names its run, and each digest lists the runs that the roster does not describe.** | Chosen. The same search finds it safe in 1,002,008 states. It has no beats, second relay or pins, so the simulation checks the rest. |

## What each part gains by itself

| part | mends |
| --- | --- |
| Every write names its run (`RecordedRuns`). | 1362 and 1403, since a goodbye can be repeated for ever without harm; 1360, since a relay knows which runs were recorded |
| A successor waits two leases (`RunsOfId`). | 1243 and 1315, in which a twin was taken for a restart |
| The list is in the digest (`HeardRuns`). | 212, 915, 1012 and 1402. No evidence is held back for the catalog any more |
| A query waits for every zone that its pins allow (`AwaitedLists`). | the part of 212 and 811 in which the query has no member in the zone |
| A request for a key is listed, and is repeated twice a second. | 1401 |
| Pins are in the catalog. | 1340 |
| Every collected report is compared with its range. | 1319 |

## Choices made while building it

- **The run is kept beside the roster, and not in `Member`.** So a restart makes no new version, and a stored record simply names no run until the first that it describes claims it.
- **A standby decides nothing.** It passes on what it hears, and the active relay merges that into its own runs. To merge the two relays' lists at the owner needed a second set of rules there, since a standby cannot tell that a recorded run is silent.
- **One clock comparison is left.** A claim is void if its run was last heard before it ended. Revisions of the catalog would order most cases without a clock, but not a run that resumes while its retirement for silence is on its way, since no revision passes meanwhile.
- **A refused run leaves the list after two leases of silence,** though other runs stay. It can never have been ready, and to keep it would need an operator for each misconfigured server that an autoscaler has already replaced.
- **A relabelled server widens the queries of its new labels, and is counted only under its old.** Three other ways failed. To count it under both is 811. To make those queries unavailable is 1120. To move it at once is 1243 if it is a twin.
- **A list that comes after its zone was given up adds no member to that instant.** With a link that was held up for 1 s, one instant was answered with 9 members and then with 10. The late answer is now unavailable, and the run is named from the next instant.

## Wrong guesses

- That a zone's last list could stay in force for two leases after every change of relay. The relays of a zone whose servers are all silent take turns at every beat, so a stopped claimant was missing for ever. Only the first of such turns counts now.
- That a run keeps its key. After `revoke-zone`, a running agent takes a new one with a token for its id, and was then never heard again. A key that the record admits may now take the run over.
- That a run's state could tell servers apart. A claimant of another zone's id that restarted had one run refused and one not yet judged, and counted twice (seed 321).
- That a relay can tell when a record counts. One that has just restarted may be given the next beat's roster, and told a new run that it was ready a beat early (`--series --seed 47`, with churn). An agent now believes that only in the reply to a beat's report, or else from the next beat.
- That a committed record is enough. Its roster may be only proposed: one that nobody settled for 23 s was then postponed, and an answer left out a server that had long been ready (`--no-churn --seed 54`). Relays are now told of a record only once it is settled.
- That an agent could ask its relays for a key in turn. With one relay down, the other heard of it only every 2 s or more. It asks them all at once.

## Results

These are of real processes on four cores, with one run each. The fleet had three zones, and its new servers joined with tokens.

| | before | now |
| --- | --- | --- |
| a tolerant sum of gauges is usable, at five joins and leaves a second among 450 servers | 94% | 100% |
| servers that start at once in one zone | 100 were left out for up to 34 s | 200 were missing, and counted 4 s after the last had started |
| a server with an expired token | left out, and the status healthy | missing, with a warning |
| ten goodbyes in an outage of a minute | missing until an operator acted | honoured |

At that rate a rate over 10 s that tolerates 5% was only 9% usable, since each new server is missing until its window has filled.

## What it costs

`leeway replay` of `bench generate --planet --sources 6000 --seconds 120` had no offence in any of these. The last two rows include the other changes made since 5f83fb2f, so only the difference between them is this design's alone.

| | bounded | age, median and p99 | coordinators' messages |
| --- | --- | --- | --- |
| 5f83fb2f | 99.95% | 153 and 235 ms | 1.72% |
| now, with pins | 99.92% | 154 and 235 ms | 1.78% |
| now, without pins | 99.91% | 168 and 317 ms | 1.83% |

New labels after a crash count two leases later. Without pins a local query is as old as one of the whole fleet, and a relay that keeps its link and sends no digests holds every query until evidence is due:
in `HostileRelayTest` a bystander then had 28 of its 40 answers, and with pins it has all. The holder of an authentic join token can widen its zone's queries without enrolling, even once the token has expired.
