# Bug 6063: a ZooKeeper that refuses entries is called healthy

Found by an independent test of the operator's tools.

**How it shows.** At its quota of nodes, every write fails and the status is healthy. A dead coordinator's zone is then never taken over.

**Cause.** The catalog is proved by changing a node, which the quota allows. A refused entry is only logged.

**Fix.** Once an entry has been refused for a quota or an ACL, `ZooKeeperLog` gives no confirmation, so the rules for an outage apply. It tries an entry of that length at each further request, in a transaction whose second part always fails, so the log gains nothing.
The status makes the same trial of each member.

**Cost.** One more transaction for each member at each check of the status. While entries are refused and a coordinator is down too, queries of zones without pins are unconfirmed, as in any outage.

**Test.** `ExternalZooKeeperTest.aZooKeeperThatRefusesEntriesIsNotHealthy`.
