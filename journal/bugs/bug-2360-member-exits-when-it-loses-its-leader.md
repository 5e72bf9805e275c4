# Bug 2360: a member could exit when it lost its leader

Found by `MemberFaultsIT` during the fix of bug 1602, whose note of each commit made the race far likelier. A follower that had been paused exited in two of three runs of 90 s.

**Cause.** When ZooKeeper's server shuts down for an election, it replays the rest of its log, without waiting for the thread that applies commits. It then finds its transactions out of order, and its thread dies.

**Fix.** `MemberDatabase` waits for that thread first. A member also logs why its server's thread has died.

**Test.** `MemberDatabaseTest.theLogIsNotReplayedWhileACommitIsStillBeingApplied`.

**Cost.** An election waits for one transaction to be applied.
