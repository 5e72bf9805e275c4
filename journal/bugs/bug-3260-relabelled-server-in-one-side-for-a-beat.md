# Bug 3260: a relabelled server cost its new pool's ratios one beat

**Mended.** Found by [tracing the unusable answers](../unusable-answers-of-a-living-fleet.md) of a replay.

**Cause.** The server's new queries need expressions that it may not have. They are ordered less than a beat before it counts, and an agent evaluated them only at an input's next reading.
If that came after the beat, the server counted in the side of a ratio that it had for another query, and was missing from the other. No tolerance covers that.

**Fix.** Until a relabelled run counts, its agent evaluates what it is ordered at once, from its recording (`Source.onExpressionsOrdered`).

**Tests.** `RelabelledRatioTest.aServerCountsInBothSidesOfItsNewPoolsRatioAtOnce`, and two in the agent's `RelabellingTest`.
