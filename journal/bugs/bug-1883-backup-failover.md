# Bug 1883: backups and loads did not fail over from a paused coordinator

Found by an independent test of the clients.

**How it showed.** `leeway backup` waited out its whole timeout on the first address.

**Cause.** A long request gives its first attempt all the time.

**Fix.** A short read comes first, and puts silent coordinators last. A download also tries the next after a third of its time. An upload
does not, since two at once would race.

**Test.** `RequestsTest.aBackupMovesPastAPausedCoordinator` and `RequestsTest.anUploadMovesPastAPausedCoordinator`.

**Cost.** One more request.
