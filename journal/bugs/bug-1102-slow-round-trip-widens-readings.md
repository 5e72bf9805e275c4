# Bug 1102: a slow round trip widened what readings cover more than it had to

Found by the audit, seed 9205. The fix of [210](bug-210-slewed-and-paused-clocks.md#a-lag-of-under-15-ms) caused it. No answer was wrong.

**How it showed.** In the storm, `doubt_recovers` failed for all 298 agents, and `everything_recovers` for one count.

**Two causes.**

- *The audit* took the span that a reading covers for its agent's doubt about the time. That span now begins 15 ms earlier by design, so no agent could pass, and values that kept 25 ms clear of a beat kept only 10 ms clear of it.
  The audit now takes those 15 ms off the span, and keeps its 25 ms clear of them. The limit is still 12 ms, and a span that lacks the 15 ms does not count. With that alone, the same seed passed `everything_recovers`, and `doubt_recovers` failed for 20 agents.
- *An agent* dated its reports by its latest round trip, however slow, and its relay forgave 15 ms on top of that. A reading must cover all that is forgiven. On a busy machine it began 25 to 40 ms before the beat.

**An attempt, which was undone.** Up to 10 ms of a slow round trip were taken out of the 15. Its test passed without it too, and the audit failed as before, on crowded cores. It touched the soundness of bug 210's fix, so it was not kept.
The wider readings are true, and are a cost of that fix. The audit's `doubt_recovers` still fails by them.
