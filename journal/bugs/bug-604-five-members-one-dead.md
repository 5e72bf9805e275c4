# Bug 604: with one of five members dead, no other could rejoin

Found by the review of the limits that the documents admitted that examined bbc28c73.

## How it showed

One of five members was dead, and two others were restarted in turn. Four ran, and nothing was answered until the fifth was back.

## The cause

A member that has started waited to hear from all the others, even while three of them were serving.

## The fix

It may now also join a leader under which a majority of the others is serving in one epoch. A status says so.

[The first design](../catalog-old-disk.md) turned down hearing from a majority, since an absent candidate may hold a promise or an acknowledgement that this member
has forgotten. To require a serving majority closes that hole. Every committed write is with one of that majority, none of which has an old disk. They have all promised
the leader's epoch, so no earlier leader can commit more. A later one needs one of them, and that one follows a new leader only when a majority votes for it
afresh, which a candidate that is still waiting from before cannot bring about.

## The test

`RollCallTest.membersRejoinInTurnWhileOneOfFiveIsDeadButNotTwoAtOnce` restarts two members in turn on empty disks. Two that restart at once still wait.

## What it cost

Nothing changes for three members, where a majority of the others is all of them. `leeway status --safe-to-restart` still asks for all the others.

## What an attack found

The first case no longer shows, and a review of the argument found no fault. Five real members went through the rounds of [bug 103](bug-103-leader-serves-a-gap.md).
