# Bug 6069: an inventory load was acknowledged before it counted

**Found by** an independent test of the operator's tools.

**Symptom.** After the load's reply, a fresh answer was bounded without a listed server.

**Cause.** The reply did not wait for the beat from which the roster changes.

**Mend.** It waits for the latest roster's beat. That is not taken from its own commands, since a retry may have none left to make.

**Cost.** A load takes a beat or two longer. A metric's new range is still acknowledged before its beat: a wait would outlast the attempts of clients, and would slow an `apply` by a beat or two for each metric.

**Test.** `TruthfulRepliesTest.aListedServerIsMissingFromTheFirstAnswerAfterTheLoad`.
