# Bug 104: a hole in one member's log stopped every coordinator

Found by the review of the catalog that examined bbc28c73.

## How it showed

One block was zeroed in an earlier log file of one member of three. The member started, and every coordinator gave up the catalog while its
process stayed up. After a restart of everything, one coordinator listed 26 of 41 acknowledged queries.

## The cause

ZooKeeper takes a zeroed record for the end of a file and goes on with the next, so the member had the latest zxid and passed the vote guard.
ZooKeeper logged that the digests differed, and nothing acted on it. And a coordinator closed its links to all members when any one failed `HistoryCheck`.

## The fix

`MemberDatabase` compares its data with the leader's digest after every transaction. A member whose files do not replay to the right digest does not
start, and says what to do. A running member that differs takes no part in an election, and stops after a second.

To stop at the first difference would be wrong. A snapshot is taken while writes go on, so a healthy member differs until those have been replayed.
A difference therefore counts once the digests have agreed, or if the snapshot cannot be ahead of the log. A file `catching-up` marks a folder whose
snapshot came from a leader and has not agreed yet. Such a member has 30 s to agree.

A coordinator now shuns a member that fails `HistoryCheck` until it passes, and gives up only if a majority fails. [It then exits](bug-112-coordinator-after-accept-loss.md).

## The test

`BadDisksTest.aMemberWithAHoleInAnEarlierLogSaysWhatToDoAndTheOthersLoseNothing` and `ZooKeeperLogTest.oneMemberWithAnotherHistoryIsShunned`.

## What it cost

A damaged member is down until its folder is emptied, and no other member can restart meanwhile, as with any member that is down.
The digest says that two copies differ, and not which is right, so the advice is to keep a copy of the folder.

## What an attack found

In the first case the member now refuses to start and says what to do, and both coordinators list every query before and after a restart of everything.
A member whose digest differed [went on serving](bug-703-dropped-write-comes-back.md), a hole that no transaction follows [was not seen](bug-702-epoch-outlives-the-log.md),
and a new coordinator [shunned the wrong members](bug-704-lone-catalog-answers-first.md). Those are mended.

A wrong digest from a leader would now stop every member. In 166 runs of writers that race to compact, whose deletions fail, no digest differed once it had agreed.
