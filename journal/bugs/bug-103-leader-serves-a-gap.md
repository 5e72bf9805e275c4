# Bug 103: a leader passed on a gap in its own log

Found by the review of the catalog that examined bbc28c73.

## How it showed

A member was paused and caught up by a snapshot. Later it led, and a member that was further behind returned. That one logged that it was
up to date, without the writes of the pause. Once the other disks had been replaced in turn, 20 of 21 acknowledged queries were gone.

## The cause

A member that catches up by a snapshot goes on writing to the log file that it had, which then has a gap. ZooKeeper brings a follower up to
date from that file, and notices a gap only within one epoch.

## The fix

`MemberDatabase` never uses the log on disk for that. A follower gets the last 500 transactions from memory, which has no gaps, or else a snapshot.
A follower that is given a gap all the same, by a leader of an earlier release, [stops](bug-104-hole-in-one-disk.md).
[operating.md](../../docs/operating.md#your-own-zookeeper) gives the same setting to those who bring their own ZooKeeper.

## The test

`BadDisksTest.aLeaderWithAGapInItsLogPassesOnTheWritesOfTheGap` gives the leader such a log, and the followers an old disk and an empty one.

## What it cost

A member that is more than 500 transactions behind always fetches the whole state.

## What an attack found

The first case no longer shows with three members or with five. Real members, three and five, went through 159 rounds of random kills and pauses, with and without clients,
and with old, empty, torn, holed and rotten files on a minority. Two of the three runs began by upgrading from the last release one member at a time. No write was lost, and no sound member stopped.
ZooKeeper's other way of bringing a follower into line, truncation, [was unsound](bug-703-dropped-write-comes-back.md).
