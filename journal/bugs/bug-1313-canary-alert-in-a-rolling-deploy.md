# Bug 1313: the fix of 811 kept a canary's alert from firing during a rolling deploy

Found by a test of the fix of 811, with real processes.

**How it showed.** Sixty healthy servers took a new `version` in turn. `sum by (version) (g) > 1000 for 6s` fired only after the deploy, where it had fired after 10 s. The answers were true. No release had it.

**Cause.** A server that is moving to a group is missing from it, and no range was assumed of it there. One always was, so the new group was open at both ends throughout.

**Fix.** If only its labels change, and its zone's evidence has come, the range that is assumed of its gauge under its old labels is assumed under its new ones too. That range is open if it has been heard outside.

**Test.** Both cases of `RelabelledServerTest.inItsNewGroupItCostsTheRangeThatIsAssumedOfItInItsOld` failed before.

**The first case again.** The alerts of a sum and of a mean fired after 10.2 s. An alert that the missing server's range leaves undecided is still unknown throughout, which is the cost of 811's fix.

**Cost.** None. Queries of series, and servers that also change their limits or gauges, are still open there ([915](bug-915-joins-open-every-sum.md)).

**Attack.** An independent test checked 43,000 intervals of 14 shapes of query while servers were relabelled, with values in and out of range, and through a stall, a relay's death and a pause. They held, but for beats within 0.1 s of a new process's start, and [bug 1319](bug-1319-twins-are-not-compared.md).
