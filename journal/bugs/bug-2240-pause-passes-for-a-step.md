# Bug 2240: an agent's pause passed for a step of the cluster's time

Found by an independent test of the fixes of the agent. The fix of 2046 brought it in, and no release had it.

**How it showed.** A lone coordinator's host slept for 15 s, and an agent's clocks both stood still, as in a virtual machine on that host. A rate of 100 was bounded at 102 to 135.

**Cause.** The sleep looked like a step of the coordinator's clock, which excused the time that the agent had lost.

**Fix.** Only a step back excuses a slip. A small step forwards widens plain rates.

**Test.** `ReportedSeriesTest.aHostMayHaveStoodStillWithBothClocksWhileTheCoordinatorsSlept`.

**Cost.** [Bug 2046](bug-2046-step-of-the-clusters-time-empties-rates.md) is partly open again.
