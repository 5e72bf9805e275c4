# Bug 854: alerts with many groups that fired at once held the coordinator's thread

Found in a review of the fixes of pages.

**How it showed.** Fifty alerts of 500 groups began to fire together. The first four beats took 19 times the work of later ones, and over 30 s in the simulation. No token was charged for it.

**Cause.** Their episodes take dozens of writes, each with a few changes of every query. After each write, `EpisodeRecorder` held every such query's whole answer against the catalog again.

**Fix.** A query whose changes take several writes is held against the catalog only after the last of them, or at its next answer.

**Test.** `SlowQueriesTest.recordingManyGroupsThatFireAtOnceDoesNotTakeAllTheCoordinatorsTime`. The first beats now take 2.4 times the work of later ones, by the memory that they allocate.

**Cost.** While such a query is being written, another coordinator's mistaken end of one of its episodes is put right up to a beat later.

A further review, by reading only, looked for a query that is not held against the catalog after its last write, and found none.
