# Bug 701: a member with no transaction log deleted its snapshots

Found in a review of the fixes of the catalog.

## How it showed

A review of [the fix of bug 115](bug-115-torn-write.md) found it, and no release had it. A member that has copied from a leader has only a snapshot until
the next write. Restarted then, it came back empty. With all three in that state, every query was gone.

## The cause

`LogTail` went through the logs from the newest, and deleted each that had no sound record. ZooKeeper's `sortDataDir` sorts the files that it is given and does not
filter them, so after the last log came the snapshots and the epochs.

## The fix

`LogTail` looks only at logs.

## The test

`BadDisksTest.membersThatHoldTheCatalogOnlyInASnapshotKeepIt`.

## What it cost

Nothing.

## What an attack found

A second review read every place where a member deletes a file, and found nothing.
