# Bug 6063: a ZooKeeper that refuses entries is called healthy

*Open.* No mend has been tried.

Found by an independent test of the operator's tools.

**How it shows.** At its quota of nodes, every write fails and the status is healthy. A dead coordinator's zone is then never taken over.

**Cause.** The catalog is proved by changing a node, which the quota allows. A refused entry is only logged.

**A mend to try.** Give no confirmation while entries are refused, and probe with an empty entry until one is taken.

**Test.** `ExternalZooKeeperTest.aZooKeeperThatRefusesEntriesIsNotHealthy`, which is expected to fail.
