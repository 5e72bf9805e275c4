# Bug 1102: a slow round trip widened what readings cover more than it had to

Found by the audit, seed 9205. The fix of [210](bug-210-slewed-and-paused-clocks.md#a-lag-of-under-15-ms) caused it. No answer was wrong.

**How it showed.** In the storm, `doubt_recovers` failed for all 298 agents, and `everything_recovers` for one count.

**Two causes.**

- *The audit* took the span that a reading covers for its agent's doubt about the time. That span now begins 15 ms earlier by design, so no agent could pass, and values that kept 25 ms clear of a beat kept only 10 ms clear of it.
  The audit now takes those 15 ms off the span, and keeps its 25 ms clear of them. The limit is still 12 ms, and a span that lacks the 15 ms does not count. With that alone, the same seed passed `everything_recovers`, and `doubt_recovers` failed for 20 agents.
- *An agent* dated its reports by its latest round trip, however slow, and its relay forgave 15 ms on top of that. A reading must cover all that is forgiven. On a busy machine it began 25 to 40 ms before the beat.

**Fix.** The first 10 ms of a round trip's slowness come out of the 15 ms (`ClockSync.datingFix`). A report is dated and its readings are covered by the same time, so no lag can hide.

**Test.** `SmallLagTest.aSlightlySlowPathDoesNotWidenWhatAReadingCovers`.

**Cost.** After a slow round trip, a report that is over 5 ms slower still is dated again, where 15 ms were allowed. One that is within 15 ms of the usual delay counts as before.

**The audit has not confirmed it.** The seed ran once with the fix, while a build shared its cores and the machine's load was over 100. `doubt_recovers` still **failed**, for 41 agents, and the other 73 checks passed.
Slowness beyond 10 ms is still covered, and a stalled fleet's phase looks like doubt too. The seed needs a run on four idle cores.
