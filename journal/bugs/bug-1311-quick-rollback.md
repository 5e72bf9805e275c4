# Bug 1311: a quick rollback still counted a dead OTLP process

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by a test of the fix of 1261, with the SDK for Java.

**How it showed.** A process that exports as it starts and stops was replaced for one period, and came back. Its gauge of 100 was bounded at 200, and the alert fired for up to 13 beats.

**Cause.** The fix of [1261](bug-1261-rollback-counts-a-dead-process.md) takes a sender to have returned only if its collection is overdue, and this one was in time.

**Fix.** A new start time is enough, if the start had stayed the same until then. One that moves at every push, as a delta's does, still shows nothing by itself.

**Test.** `OtlpRollbackTest.aProcessThatRestartsInTimeIsNotAddedToTheOneThatItReplaces` failed before. The case after it shows that starts which always move leave two healthy processes known.

**Cost.** After any such restart, the metric is unknown until each other process of the job has pushed again.

**The first case again.** The alert was unknown after the rollback, and never fired.

**Attack.** An independent test showed the same for a gauge of an SDK that prefers deltas, whose start is always its last collection. So the rule is now that a gauge's or a total's start leaves a gap, where the last one left none (`norIsOneWhoseStartsHadFollowedItsCollections`).
A sender that gives no start times shows nothing of a quick rollback, and the dead process then counts for `max_silence`, as any that dies does.

**A second attack** found a cost of that rule. Two hand-made workers whose gauges' starts only sometimes left a gap made each other unknown at 5 to 15 of 40 beats, against none before. That was kept, since the old bug gave a real SDK wrong values.
It also showed that gauges which are dated from their first event, like those with no start, still count twice after a quick rollback.

**That part is open.** Such a history is the same as one in which both processes ran and one died, whose value stands for `max_silence`. `aProcessWithoutStartsThatRestartsInTimeIsNotAddedToTheOneThatItReplaces` is expected to fail.
