# Bug 1682: three fixes had no test

**Partly open.** The fix of members that were miscounted beside a twin is guarded only by a seed of the simulation.

Found by a review of the documents and the journal. [sweeping-seeds](../sweeping-seeds.md) has the fixes.

**Tests.** `CountsAndReasonsTest` has the members of a mean and the false `no_series`. `LocalAggregatorTest.aTermThatANewSessionHasYetToTallyIsNotWarmingUp` has the false `warming_up`. Each fails with its fix taken out.

**Failed attempts.** Five scenarios with a twin, in the same zone or another, with a key or without, all passed with that fix taken out. They were not kept. No test can be marked, since the fix holds.
