# Bugs 5455 and 5153: large catalogs could not be backed up or restored

Found by independent tests of the disks and of the operator's tools. With 15 MB of profiles, `leeway backup` exited with 5 and a restore called the file damaged.
With 1,500 silent servers and 9,000 pages, a backup grew from 145 kB to over 600 MiB, was refused by the restore, and once ended a coordinator.

**Cause.** All profiles were one text, and Jackson limits a text to 20 million characters. Each page repeated its list of the excused. The whole JSON was in memory several times, and a restore was limited by the file's size, which says little of the catalog's.

**Fix.** Format 4 has the profiles in pieces, and each list once. Both are still read from format 3. A coordinator keeps the JSON compressed and unpacks it as it is sent or parsed (`PackedBody`), and the command line passes it between the file and the connection.
A restore is refused only if what it has parsed fills two fifths of the heap (`HeapGuard`). [The design](../whole-backups.md) has the other options.

**Failed attempt.** Reading the old text as bytes did not avoid Jackson's limit, which applies to Base64 too, so the limit is raised as well.

**Cost.** Compressing takes a few seconds for the largest catalog. Reading a file of over a sixteenth of the heap can force full collections.

**Tests.** `RestoreTest.profilesThatAreLongerThanATextOfJsonComeBackFromEitherFormat`, `RestoreTest.pagesThatExcuseOneZoneSaveItsListOnce` and `RestoreTest.aBackupThatFillsTheHeapIsRefusedAndOneThatOnlyMakesGarbageIsNot`.
