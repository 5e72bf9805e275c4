# Bug 1843: a relabelled server counts in two pools

A server that restarted with new labels while its zone had no coordinator counted under both sets of labels for two or three beats.

Found in a record of clients' answers. It is also the cause of bug 1615.

**Cause.** `RunsOfId.stateOf` calls a run a twin if it began long before the relay began to serve, and `UndescribedMembers` counts only a joining run once.

**Fix.** A living run is a twin only if the relay has heard it overlap another. The test of its age is deleted. A joining run widens the same answers as a twin, so no interval changes.

**Test.** `ReturningRelayTest.aServerThatWasRelabelledDuringAnOutageCountsInOnePool`.
