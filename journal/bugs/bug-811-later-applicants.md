# Bug 811: an answer counted a server that applied after its instant

*Mended since, by [runs and the list in the digest](../who-counts.md). This entry describes the code before that.*

The untrue interval and the later member are mended. So are the members that changed between beats, those on which coordinators disagreed during a commit, and the values that counted under a server's old labels. What is left is the open part of 212, and a relabelled server that is a missing member under both its labels.
Found by the recorder, with real processes.

## How it showed

In a record of a real cluster, a running server was retired, and applied again just after the beat. Two coordinators answered for that beat with 26 members, bounded. The third, whose packets were late,
had 27 members, of which one was missing. In the simulation, `count(load < 5000)` was widened at [9, 9] at such a coordinator, for an instant at which only 8 servers had ever run.

## The cause

The fix of [212](bug-212-pending-and-refused-servers.md) makes a missing member of each applicant that a coordinator's replica has when it confirms the instant. That is after the instant, and later at some coordinators than at others.
A missing member is sure to have a value in its range, so an applicant raised the lower end of a count, or of a sum whose range is above zero. The simulation's truth and the audit allowed for either roster, and so saw nothing.

## The fix

`MissingValues` takes an applicant to have a value in its range or none, so the interval holds the truth both with it and without it.

The catalog also keeps, for 10 s, when each application reached its zone's owner, and `Certifier` leaves out of an instant those that came later. The time is the earliest that the owner's clock allows, so whatever was committed by the instant still counts.
It is the time of receipt, since a write that waits through an outage is stamped anew at each try. A time that is forgotten, or still to come, leaves nobody out. Nor does a second application hide a first that does not count yet.

## The test

`UncountedServersTest.aServerThatStartsAfterAnInstantIsNoMemberAtIt`, which gave [9, 9] at first, and then 9 members. The simulation's truth no longer allows a member that applied after the instant, and the audit allows one only within what its relay's clock cannot tell: 2 ms, and the round trip of a long link.

## What it cost

While a server joins, such a count is wider by the least that the server could add. `Enrol` and snapshots carry the times. A server whose application was still on its way to the owner at an instant is now never missed at it,
where a slow coordinator sometimes missed it by chance.

## Members that changed between beats

The members are promised to change only at a beat, and to be the same at every coordinator. The recorder found three breaches of that in nearly every run.

- **An applicant became a member between beats.** To leave it out there would bring back the bounded answers of 212. So a query that it joins now gives no answer until the next beat, at which the server is missing.
  Its clients keep the last beat's answer, which is true and current. An unavailable answer would have taken that from them, and made alerts unknown.
- **Coordinators disagreed while an application was being committed.** Each now hears of it from the zone's owner, and [waits for the commit](bug-212-pending-and-refused-servers.md). The date in the catalog then decides, and is the same for all.
- **A relabelled server was a member under both its labels,** in different queries. The fix of that was undone, and it is still open.

`ArrivalsTest` has the first, and `ApplicantsTest.coordinatorsAgreeOnAServerWhoseApplicationIsBeingCommittedAtTheInstant` the second.
The recorder's seed 10201, with joins, retirements and relabellings six times as likely as usual, then had no breach in 160,762 answers. That was with the fix that has been undone.

After a join, `every` pauses and a fresh read waits for up to a beat, in the queries that select the server. With a join in every beat they are answered only at beats. With a lease of over 3 s such a read can get a 503.

## Gauges that counted under the old labels

Found by the recorder, with real processes. In its seed 9310 a server restarted in pool p1 during an outage, and nine seconds later its gauges were still in bounded answers about p0.
The fix of [220](bug-220-relabelled-server.md) had made such a server missing only from queries of series.

An assignment now has a checksum of each source's labels, and `Column` takes no gauge from an agent whose labels differ. So the server is missing until the roster has its new labels. A change of only its limits or gauges costs nothing.
Between beats the relay may already have the next roster ([740](bug-740-relabelled-between-beats.md)), so a query of gauges that has the server by a label that is changing gives no answer until the beat, as after a join.

`RelabelledServerTest.itsGaugesNeverCountUnderItsOldLabels` fails without the fix at each of its four phases of the beat.

Each relabelling now costs the queries that select the server one missing member for a beat or two, as a join does, or for as long as the catalog is down. If a whole fleet changes a label at once, all of it is missing for that time.
An assignment is up to five bytes longer for each source, and a relay of version 5 is sent the whole roster at a failover. Such a relay, or one whose owner has version 5, counts the gauges as before.

The group to which it was moving was bounded without it, which was the cost of [972](bug-972-relabelled-server-counts-twice.md). It is now missing there too, and the whole answer still counts it once. It makes no new group, and is not added to one that already misses a server without the label, which may be itself.
`RelabelledServerTest.noGroupThatItIsMovingToIsBoundedWithoutIt` shows that, and the simulation's truth demands it.

The recorder's 50 intervals that missed its truth in that seed had another cause. At that beat its list of servers had this one twice, once as the false stand-in of bug 1143.

## Still open

A query with no other member in the zone does not wait for it, so one coordinator may answer before the news comes and another afterwards. The same holds if one has given up on a silent zone.
The recorder's seed 10202 showed that at one of 125 beats, while coordinators answered over 2 s late. Both answers were widened.
That is the first open part of [212](bug-212-pending-and-refused-servers.md), with the same test and the same argument.

A relabelled server is a missing member under its old labels for a beat or two, and meanwhile also of the queries that only its new ones select. Every interval holds, but `members` has it in both.
`ArrivalsTest.aRelabelledServerIsNeverAMemberUnderBothItsLabels` is expected to fail. To make those queries unavailable mended it, and caused [bug 1120](bug-1120-rolling-fleet-has-no-answers.md), which was worse.
To leave the server out of them would bring back the bounded answers of 212. The recorder's seed 9316 still has 82 such counts in 53,052, and no other breach.

Two more ways were worked out, and neither was built.

- To widen those queries without counting the server leaves an answer with nobody missing that may not be acted on. That breaks the promises that an answer names whom it lacks, and that `act_on` is given whenever the missing are tolerated.
- To take the server out of its old queries as soon as it has applied would mend the count. But a zone's tally may hold its value, if its earlier run reported just before it applied or its relay has version 5, and one value cannot be taken out of a tally.
  It would also bound the old queries, and end their groups and pages, on an application that does not count yet. That risks wrong answers to mend a count in true ones, but it is not impossible.

## A second reading

Another review agrees that the cause of the first is 212's, but not that its argument carries over. That says that a coordinator cannot know of the server in time. This promise asks only that coordinators do not state different members, and the one that knows more can keep it alone.
It could call a query unavailable until the server counts, if the query has no other member in that zone. But that risks 1120 again while servers keep joining, and the other coordinator's answer would still lack the server.
That has not been built. The wait that 212 describes was built, and taken out because it let a dead zone delay every query. Neither covers a coordinator that has given up on a silent zone in which the query has members.

The shared test checks only that the server is not left out. It does not compare the coordinators, so the first remedy would need a test of its own.

## A review of the argument

It had a second independent review. **Neither part is shown to be impossible, and the file does not claim so.** For the first, the coordinator that knows more can call the query unavailable.
For the second, the objection that a tally may hold the server's value is now weaker, since a relay of version 6 takes no gauge from it once it has applied. So it could be taken out of its old queries at the beats whose evidence has it missing.
The objection that this would bound those queries on an application that does not count yet still stands, and is reason enough to leave a count that is one too high in true answers.

## A server that is relabelled twice

An independent test relabelled a server twice while the catalog was stalled. In 6 of 11 clusters its last group was then bounded without it for a beat or two, which is true by the roster and not by the server's own labels. 14a42718 does it more readily. The cause has not been traced, and no test shows it.
