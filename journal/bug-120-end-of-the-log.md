# Bug 120: the log ends at 2^31 entries

This bug is open.

## How it shows

ZooKeeper numbers sequential nodes in 31 bits. At ten entries a second the log ends after 6.8 years, and one write token at 700 a second ends it in 35 days.
`EndOfLogTest.anotherEntryIsTaken` moves the count to its end, and is expected to fail.

## What has been done

An entry beyond the end would wrap the count round in the leader's digest and not in the data, so every member would [take its folder for damaged](bug-104-hole-in-one-disk.md).
Coordinators therefore stop appending a million entries before the end, and log why. Reads go on, so a backup can be taken and restored into a new catalog.
`EndOfLogTest.itCanStillBeReadForABackup` shows that.

## What is left

The log must go on under a new node. Sealing the old one has to be atomic with respect to appends, and the watches, the confirmations and `HistoryCheck` must follow.
That needs a protocol version of its own, since a coordinator of an earlier release would go on reading the old node.
