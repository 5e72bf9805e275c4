# Bug 703: a member served a write that the others had dropped

Found in a review of the fixes of the catalog.

## How it showed

An attack on [the fix of bug 104](bug-104-hole-in-one-disk.md) returned a member whose snapshot held a write that the leader lacked. It logged that it was up to date, and
gave a coordinator that write in place of the one that the others had under the same number. It would have stopped as damaged 30 s later, unless it was elected first.

Kills alone can do that: a member that is elected saves a snapshot with all that it has logged, and may die before anyone follows it. So can a member that returns after `accept-loss`.

## The cause

A leader tells such a follower to truncate. ZooKeeper then cuts the log and leaves the snapshots. It also keeps one transaction too many if the one that it is to end with is only in a snapshot.
And a member whose digest differed went on serving for as long as it was given to agree, which was 30 s whenever it had replayed nothing since its snapshot.

## The fix

`MemberDisk.dropAfter` deletes the later snapshots, and cuts the logs by zxid. If what is left does not reach that far, the member stops, and its next start treats the folder as an old one.

While its digest differs, a member hangs up on each client at the transaction that opens its session. It gets the 30 s only if its snapshot can be ahead of its log.

## The test

`BadDisksTest.aWriteThatTheOthersDroppedLeavesNoTraceInAMemberThatHadIt`, `aTruncationKeepsNothingBeyondATransactionThatOnlyASnapshotHolds` and `aMemberWhoseCopyDiffersServesNobody`.

## What it cost

A member that must drop the snapshot by which it caught up exits once.

## What an attack found

A second review looked for a healthy member that would now turn clients away or stop. It found none, and members that were restarted or emptied under four writers all served again.
