# Bug 1261: a rollback counted a dead OTLP process beside its replacement

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by a test of the clients and inputs, with real processes and the SDK for Java.

**How it showed.** One process had a gauge of 100. Its instance blue was replaced by green, and green by blue again. The sum was bounded at 200 for three beats, and its alert fired.

**Cause.** Only a sender that was new to the agent made the others of its job doubtful, and blue was still remembered.

**Fix.** So does a sender that returns: its collection is overdue, and it has a new start time, was silent for `max_silence`, or had itself seemed to be replaced (`Cadence.showsAbsence`).
A punctual collection never counts, or two healthy processes could keep each other doubtful for good. A process that returns with none of those signs looks like one that never left, so the other is taken to have died, and its value stands for `max_silence`, as any does.

**Test.** `OtlpRollbackTest`: slow and quick rollbacks, with and without start times, each of which failed before. A process that returns beside a live one still counts at once. The original rollback is now unknown, as a replacement by a third process is.

**Cost.** After a process returns, the metric is unknown until each other process of its job has pushed again. The first form of the fix caused [1267](bug-1267-bursts-look-like-returns.md).
