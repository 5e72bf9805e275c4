# Bug 6064: after an own ZooKeeper has lost writes, one revision names two expressions

*Open.* No mend has been tried.

Found by an independent test of the operator's tools.

**How it shows.** After the manual's steps for going on without lost writes, the lost query's answers keep a revision that is given out again.

**Cause.** A history is told from the last by ZooKeeper's epoch, which only a bundled member's `accept-loss` raises.

**A mend to try.** Count accepted losses in a node. The manual's steps only delete things, so that needs a command which raises the count, and every check of a rollback must then add it to the epoch's.

**Test.** `ExternalZooKeeperTest.answersToALostRevisionLoseItsNumber`, which is expected to fail.
