# Bug 115: a member did not start after a torn write

Found by the review of the catalog that examined bbc28c73.

## How it showed

After a new log file was left as zeros, or the last record was torn, a member exited at every start. The only advice was to empty its folder, which with one
member is the catalog. And no sync of the folder followed a new log, a snapshot or an epoch.

## The cause

ZooKeeper forgives only a record that is cut short, and syncs files but not their folder.

## The fix

At a start `LogTail` cuts the last log at its first bad record, and deletes a last log that has no record. If whole records follow the damage they may have
been acknowledged. A member that has others cuts them and catches up, as with an old disk. A single member refuses to start and says where the damage is.
It used to take a zeroed record for the end of the log, and lose the rest in silence.

`MemberDisk` syncs the folder after it makes a log, after an epoch, and after a snapshot before it deletes older files.

## The test

The three tests of a single member in `BadDisksTest`, `oneOfThreeCatchesUpAfterAHoleInItsLastLog`, and `aMemberSyncsItsFolderAfterEachNewFile`.
They edit files and record syncs. No power was cut.

## What it cost

One more sync for each new file, and one more reading of the last log at a start. A single member cannot tell a torn last record from one that rotted
after it was acknowledged. It logs a warning and cuts both.

## What an attack found

Both torn files of the first case are now repaired, and the query is answered again. But the repair [deleted the snapshots](bug-701-member-deletes-its-snapshots.md) of a member that had no log,
and a member whose log was cut [could still lead](bug-702-epoch-outlives-the-log.md). Both are mended.
