# Bug 811: an answer counted a server that applied after its instant

The untrue interval is mended. That coordinators can disagree on the members is open.

## How it showed

In a record of a real cluster, a running server was retired, and applied again just after the beat. Two coordinators answered for that beat with 26 members, bounded. The third, whose packets were late,
had 27 members, of which one was missing. In the simulation, `count(load < 5000)` was widened at [9, 9] at such a coordinator, for an instant at which only 8 servers had ever run.

## The cause

The fix of [212](bug-212-pending-and-refused-servers.md) makes a missing member of each applicant that a coordinator's replica has when it confirms the instant. That is after the instant, and later at some coordinators than at others.
A missing member is sure to have a value in its range, so an applicant raised the lower end of a count, or of a sum whose range is above zero. The simulation's truth and the audit allowed for either roster, and so saw nothing.

## The fix

`MissingValues` takes an applicant to have a value in its range or none, so the interval holds the truth both with it and without it.

## The test

`UncountedServersTest.anIntervalHoldsTheTruthWithoutAServerThatStartedAfterItsInstant`, which gave [9, 9] before.

## What it cost

While a server joins, such a count or sum is wider by the least that the server could add. Nobody else has attacked this fix.

## Still open

The members were promised to change only at a beat, and to be the same at every coordinator. An applicant counts as missing between beats too, and at only some coordinators for an instant that its application just missed.
`aServerThatStartsAfterAnInstantIsNoMemberAtIt` shows it, and is expected to fail. To leave applicants out again would bring back the bounded answers of 212, which is worse.
An application's date cannot decide it either, since one that is dated before the instant may be committed after some coordinators have answered. They would have to agree on a place in the log for each instant, which costs a write for each.
