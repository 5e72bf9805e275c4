# Bug 120: the log ended at 2^31 entries

Found by the review of the limits that the documents admitted that examined bbc28c73.

## How it showed

It was found by reading. At ten entries a second the log would end after 6.8 years, and one write token at 700 a second would end it in 35 days.
In a test that moved the count to its end, no further entry was taken.

## The cause

An entry is a sequential node, and ZooKeeper numbers the children of one node in 31 bits. One more would wrap the count round in the leader's digest and not in the data,
so every member would [take its folder for damaged](bug-104-hole-in-one-disk.md).

## The fix

The log is cut into volumes of a fixed length, a million short of that limit. The first is the old node, so nothing changes until it is full. A coordinator appends to the volume
that follows the last entry it has read, and makes that volume if it is missing. A confirmation reads on through any volume that is full.

To seal a full volume would have to be atomic with respect to appends. It is not needed: what a late writer adds beyond the fixed length is no entry for any reader,
and its coordinator sends it again, as it does any append that was lost.

## The test

`EndOfLogTest` starts two entries before the end. It writes, reads, restarts and compacts across it, and adds a late write to the full volume.

## What it cost

Each session has a second watch. A change of volume costs the writes in flight one retry, and the late ones stay in ZooKeeper. A coordinator of an earlier release knows only the
first volume, so a catalog must be upgraded before it has had 2,146,483,647 entries.

## What an attack found

Four writers crossed the end of the volume on three members, while each member in turn was restarted, with its folder or without. In six runs every reader had every write, in one order, and all three members started again.
