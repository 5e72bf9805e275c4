# Bug 6069: an inventory load was acknowledged before it counted

**Found by** an independent test of the operator's tools.

**Symptom.** After the load's reply, a fresh answer was bounded without a listed server.

**Cause.** The reply did not wait for the beat from which the roster changes.

**Mend.** It waits for the latest roster's beat. That is not taken from its own commands, since a retry may have none left to make.

**Cost.** A load takes a beat or two longer. A metric's wider range [now waits too](bug-6353-what-four-mends-left.md#6353).

**Test.** `TruthfulRepliesTest.aListedServerIsMissingFromTheFirstAnswerAfterTheLoad`.
