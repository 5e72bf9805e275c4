# Bug 6732: a full disk under the backup's file was blamed on the coordinators

Found by an independent test of the mended backups. `leeway backup` had each coordinator make backups again and again for two minutes, and then exited with 5 and advised checking their addresses. The earlier file was unharmed.

**Cause.** Since [bug 5455](bug-5455-large-backups.md) the reply is written to the file as it comes, so a failure of that disk failed the attempt, like one of the connection.

**Fix.** `Drafts` keeps the disk's failure, lets the attempt end, and then throws it. The command exits with 1 and names the folder.

**Cost.** The rest of that one reply is read for nothing.

**Test.** `RequestsTest.aBackupThatCannotBeWrittenIsNotAskedForAgain`, with a folder that is gone. A disk that is really full was tried only on real processes.
