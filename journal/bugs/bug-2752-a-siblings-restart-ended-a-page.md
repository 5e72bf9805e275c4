# Bug 2752: a dead worker's page ended when its sibling restarted

Found by an independent test of the connectors, with real processes. It is a case that the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md) missed.

**How it showed.** One of two OTLP workers of a job died while `lag > 100` held of it. The other restarted with its own id, and the page ended at `forget_after`.

**Cause.** Any start of a process of the job was taken for that of a successor.

**Fix.** By the rule of [bug 2751](bug-2751-a-deploy-left-old-pages-open.md), a process that ran beside the sender is no successor.

**Test.** `SuccessionTest.aSiblingThatRestartsIsNoSuccessor`, which failed before. With real processes the page stayed, with the restart and without.

**Cost.** A sibling is still taken for a successor if it was silent for over `max_silence` while the sender ran, or for over `forget_after`. A rollback looks the same.
