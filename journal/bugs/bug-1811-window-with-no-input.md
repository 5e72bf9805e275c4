# Bug 1811: a window was bounded over lost time if no present input could have its series

Found by an independent test of the agent's inputs.

**How it showed.** After a restart with a renamed job, a peak of 1,000 was bounded at 1. A new window forgot a removed input after 32 minutes.

**Cause.** Only a leaf's feeds were asked about lost time.

**Fix.** The leaf itself allows for a start with no checkpoint, and a closed feed that is forgotten leaves a `Loss`. Both outlast a clean restart.

**Test.** `LostSamplesTest.anEarlierRunWithNoCheckpointMayHaveHadOtherInputs` and `aNewWindowKnowsOfAnInputThatWasRemovedLongAgo`.

**Cost.** A server that restarts with no checkpoint is missing from windows of metrics that it never had.
