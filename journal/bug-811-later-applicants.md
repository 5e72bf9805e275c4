# Bug 811: an answer counted a server that applied after its instant

The untrue interval and the later member are mended. Coordinators can still disagree while an application is being committed.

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

`UncountedServersTest.aServerThatStartsAfterAnInstantIsNoMemberAtIt`, which gave [9, 9] at first, and then 9 members. The simulation's truth no longer allows a member that applied after the instant, and the audit allows one only within the 2 ms that clocks cannot tell.

## What it cost

While a server joins, such a count is wider by the least that the server could add. `Enrol` and snapshots carry the times. A server whose application was still on its way to the owner at an instant is now never missed at it,
where a slow coordinator sometimes missed it by chance.

## Still open

The members were promised to change only at a beat, and to be the same at every coordinator. An applicant counts as missing between beats too, which [212](bug-212-pending-and-refused-servers.md) demands.
And if its application was received before an instant and committed after it, only the coordinators that confirm later have it.
`ApplicantsTest.coordinatorsAgreeOnAServerWhoseApplicationIsBeingCommittedAtTheInstant` shows that, and is expected to fail.

A coordinator that sees such an application cannot know whether another has answered without it. To leave the server out would bring back the bounded answers of 212, which is worse.
To answer unavailable would end the disagreement, but would take the answer from queries that tolerate the server, which `steadyJoinsCostOnlyTheQueriesThatSelectThemAndDoNotTolerateThem` forbids. Neither has been tried.
