# Bug 1621: a crash took back a rise that had been reported

Found by a review, and reproduced by an independent test of the agent's inputs.

**How it showed.** `increase` was 500 and fired. The service restarted and its agent was killed. The answer was then bounded at 0.

**Cause.** Windows went on from a checkpoint that was up to 30 s older than the last report.

**Fix.** Only a clean stop saves samples. The periodic file holds the inputs' notes alone. A file that does not say which it is counts as a crash's. A clean stop's file is deleted as it is read, and holds the time at which the file system saw it change, so a copy that is put back is refused.

**Test.** `CheckpointFileTest.aCrashDoesNotTakeBackARiseThatWasReported` and `aCopyThatIsPutBackIsNotBelieved`.

**Cost.** After a crash a server is missing from each window for its whole length. The same happens once at the upgrade, and if the file is moved or given a new owner while the agent is stopped.
