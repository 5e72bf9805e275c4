# Bug 702: a member that had lost its last log could lead

Found in a review of the fixes of the catalog.

## How it showed

An attack on [the fix of bug 115](bug-115-torn-write.md) gave one member of three a short log, and the epoch of an election after which nothing had been written.
It was elected, and the other two dropped acknowledged writes to match it.

## The cause

A member's history counted as reaching the beginning of the last epoch that it had joined. That epoch is in a file of its own, which a hole or a cut in the log does not touch.
The digests of [bug 104](bug-104-hole-in-one-disk.md) show nothing, since no transaction follows the damage.

## The fix

At a start a member takes the epoch of its last transaction for its current one, and keeps its promise. It then has an ordinary old disk.

ZooKeeper needs the later epoch because a new leader commits the writes that it inherits without making one of its own. But a coordinator sees nothing before it has opened a session,
which is a transaction. So whatever a coordinator has seen in an epoch, a majority holds a transaction of that epoch, and the vote guard finds it.

## The test

`BadDisksTest.aMemberThatHasLostItsLastLogDoesNotLeadOnTheStrengthOfItsEpoch`. `theFolderOfAnotherCatalogNeitherLeadsNorServes` now makes its late epoch by writing in it.

## What it cost

A write that no coordinator ever saw may be dropped where it used to be kept.

## What an attack found

A second review worked through elections in epochs without a transaction, with some members restarted and with all, and found no write that a coordinator had seen and that could be dropped.
Real members were upgraded in turn from bbc28c73, killed together, and taken through `accept-loss`. They took writes within four seconds each time, and lost none.
