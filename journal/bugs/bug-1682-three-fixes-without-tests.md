# Bug 1682: three fixes had no test

Found by a review of the documents and the journal. [sweeping-seeds](../sweeping-seeds.md) has the fixes.

**Tests.** `CountsAndReasonsTest` has the members beside a twin, those of a mean, and the false `no_series`. `LocalAggregatorTest.aTermThatANewSessionHasYetToTallyIsNotWarmingUp` has the false `warming_up`. Each fails with its fix taken out.

**Failed attempts.** Five scenarios with a twin, in the same zone or another, with a key or without, all passed with that fix taken out. It takes a twin that has died and is still listed, beside a first agent that counts again and has none of its own term's series.
