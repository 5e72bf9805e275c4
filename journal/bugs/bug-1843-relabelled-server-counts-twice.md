# Bug 1843: a relabelled server counts in two pools

**Open.** A server that restarts with new labels while its zone has no coordinator counts under both sets of labels for two or three beats afterwards, as a `duplicate_source`. The answers are widened, so wait for a bounded one before you rely on `members`.

Found in a record of clients' answers. It is also the cause of bug 1615.

**Cause.** `RunsOfId.stateOf` calls a run a twin if it began long before the relay began to serve, and `UndescribedMembers` counts only a joining run once. No fix has been tried.

**Test.** `ReturningRelayTest.aServerThatWasRelabelledDuringAnOutageCountsInOnePool` is expected to fail.
