# Bug 118: `accept-loss` waived too much

Found by the review of the limits that the documents admitted that examined bbc28c73.

## How it showed

It was found by reading, and the tests showed both halves. A member that had been told to accept the loss of one member also went on when a second fell silent.
And a lost member that returned on its folder won the next election, and erased the writes that had been acknowledged since.

## The cause

`VoteGuard` kept one flag for the rest of the start. And the survivors went on from the highest epoch that they knew, which the lost members had passed.

## The fix

The guard remembers which members were absent or empty when the file was made, and waives only those. A member that goes on at a loss promises an epoch
100,000 higher. A lost member that returns then has the shorter history and no zxid in common, and is given a snapshot like any old disk.
The epoch is not raised if a majority has been up all along, since nothing can have been lost then.

## The test

`RollCallTest.anAcceptedLossCoversOnlyTheMembersThatWereLostThen` and `aMemberThatReturnsAfterItsLossWasAcceptedUndoesNoLaterWrite`.

## What it cost

A second loss during one start needs the file a second time.

## What an attack found

A member that returned before anything was written after the loss kept its lost writes in a snapshot, and [served them](bug-703-dropped-write-comes-back.md). That is mended.

A second attack accepted two losses on copies of the same old disks. Both skips ended at one epoch, and a member that returned from the first erased what was written after the second.
Nobody who answers knows of the first loss, so only time can order the two. The leader now takes at least the epoch that `LossEpochs` gives for the date, and its followers take that from it.
The test is `RollCallTest.aMemberThatReturnsAfterASecondLossOnOlderDisksUndoesNoLaterWrite`. A real member of bbc28c73 rejoined at such an epoch.

A third attack had the second loss led by a member that had never restarted. Such a member takes no survey, so nobody dated the loss, and an acknowledged write was erased.
Its followers now promise the first epoch of the day. The test is `aLossIsDatedThoughItsLeaderNeverRestarted`. By reading, the epoch cannot overflow:
a date gives at most 2 billion, which leaves room for 1,400 more losses. A clock that was far ahead stops no later election.

## Losses that no date puts in order

The first loss still won if its epoch was ahead of the second's date, as after a wrong clock or several losses in a day. No clock is needed to see that two histories have parted, though.
A leader whose epoch skips now gives the loss a random id, and each member takes its leader's list of `Losses` before it takes its history. A history that lacks a loss of a shorter one conflicts with it, as another catalog's does.
So the majority's branch stands. A member of the other branch copies from them if its epochs end before theirs begin, and otherwise neither votes nor serves until its folder is emptied. With no majority, nobody goes on.
A member that has not restarted checks its leader's list too, since a lost member that was only cut off can win an election.

An attack on the earlier fix also found that a second loss skipped no epochs if one disk was from before the first and another from after it. The skip is now measured from the latest history.

The tests are `RollCallTest.thatHoldsEvenIfTheFirstLossWasDatedByAClockThatWasAhead`, `aSecondLossSkipsAheadThoughOneDiskIsFromBeforeTheFirst` and `aMemberTakesNoHistoryFromALeaderThatMissedItsLoss`.

**Cost.** A member's folder has the file `losses` once there has been one, and its status has the list. In such a catalog each election takes one more request to the leader. A lost member that ran on with a higher epoch keeps winning elections
that nobody follows, until it is stopped. A member of version 5 keeps no list, so only the date protects a loss that it leads. Two losses on one day can still have the same `HistoryId`, so restart the coordinators, as the member's log says.

**A review** read the list through crashes between taking it and taking the history, restarts before an epoch's first write, and emptied members, and found no lost write. With real processes, members were upgraded from bbc28c73 one by one,
a loss was accepted, the lost member returned with the old release, and all restarted. Every acknowledged write stayed. By reading, a member that had the old release through one loss, and then leads a second before it has followed anyone,
lists only the second. A follower that knows of the first then takes the cautious course, and refuses it until one of the two folders is emptied.
