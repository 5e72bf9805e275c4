# Bug 2046: a small step of the cluster's time made every rate unknown for a window

**An assumption,** which [the guarantees](../../docs/guarantees.md#what-no-design-can-keep-narrow) now state. A step forwards of the cluster's time can empty every server's windows of up to 100 times the step. Let the coordinators' time service step their clocks only before they start.

Found by an independent test of the fixes of the agent. The fix of 1804 brought it in.

**How it showed.** After a step of 0.5 s of a lone coordinator's clock, a rate over 80 s was unavailable for 121 s. Before that fix it was for 30 s.

**Cause.** `ClockSlips` could not tell a step of the cluster's time from a pause of its own host. In both, the time that it is told moves against both of the host's clocks.

**Fix.** For five minutes a coordinator's heartbeats name its clock's step, and relays pass that on in their orders. A jump back of the time is no slip if it is as large as a step that the agent has not used yet. A jump forwards of under 1% of a window only [widens](bug-1804-windows-span-a-sleep.md) its rates, increases and slopes.

**What failed.** Steps forwards were excused too, unless the agent's wall clock leapt. That gave [wrong rates](bug-2240-pause-passes-for-a-step.md), and was undone. If the coordinator's host sleeps while the agent's stands still, every clock reads as it does after a step, so no rule can tell the two apart.

**Not chosen.** The relay's monotonic clock would have been a witness with no change of a frame. But an agent on the relay's own machine is paused with it.

**Test.** `ClusterTimeTest.aSmallStepOfTheClustersTimeOrOneBackEmptiesNoWindow` and `ReportedSeriesTest.aStepBackOfTheClustersTimeLeavesARate`. `aLargeStepForwardsEmptiesNoWindow`, `halfASecondForwardsEmptiesNoShortWindow` and `aRateIsKnownSoonAfterAStepOfTheClustersTime` are expected to fail.

**Cost.** About 12 bytes for each step, in heartbeats and orders. It needs agents of version 11. A fast slew of the coordinators' clocks moves both of their clocks, so it is still taken for the agents' own.
