# Bug 1130: the fix of 1050 let one token's queries fill an agent's heap

Found by a test of the fixes of the agent, with real processes.

**How it showed.** 120 queries that each joined a gauge with three metrics of 4,900 series ended the agent with `OutOfMemoryError` within 15 s. No release had it.

**Cause.** Each result of each such expression kept its own copy of every operand, and nobody was charged for those.

**Fix.** Expressions share one copy of each value, and a node is charged for the copies of the last 3 s. Older results let go of theirs.

**Test.** `GraphTest.expressionsShareOneCopyOfAValueAndEachRecentCopyIsCharged`. A review saw it fail when copies are not shared, and again when they are not charged. It calls `Node` directly, so it does not show that `Operands` uses the shared copy, or that older results let go of theirs.

**Cost.** Expressions that mix gauges with large metrics reach the agent's limit on memory sooner.

**The first case again.** All 120 queries were bounded, and the agent stayed under 100 MB.
