# Bug 2785: after a coordinator's restart, an old edit held back a true `absent`

Found by an independent test of `absent` and maintenance, with real processes. The fix of [bug 2732](bug-2732-edit-after-relay-restart-fires-absent.md) brought it in.

**How it showed.** A rule was edited while its holder was in maintenance. Another server then took the series over, and lost them. After a restart of the coordinator, the alert was unknown until the first server's window ended.

**Cause.** A starting coordinator reads old edits from the catalog's log. It took each for a new one, and wrote the record of the holder again, though a later entry had withdrawn it.

**Fix.** `AbsenceRecords` writes only once its catalog is current, and only if the record is still owed.

**Test.** `QueryScriptsTest.anAbsentFiresAfterARestartThoughItWasOnceEditedInAFormerHoldersMaintenance`.

**Cost.** After such an edit, the record is written one round trip to the catalog later.
