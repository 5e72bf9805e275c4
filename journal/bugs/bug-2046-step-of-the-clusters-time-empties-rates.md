# Bug 2046: a small step of the cluster's time makes every rate unknown for a window

**Open.** After a step of the cluster's time, even of 0.5 s, rates and other windows of up to a thousand times the step can be unavailable on all servers for about one and a half windows. Let the coordinators' time service step their clocks only before they start, and slew them by well under 0.1% afterwards.

Found by an independent test of the fixes of the agent. The fix of 1804 brought it in.

**How it showed.** After a step of 0.5 s of a lone coordinator's clock, a rate over 80 s was unavailable for 121 s. Before that fix it was for 30 s.

**Cause.** `ClockSlips` cannot tell a step of the cluster's time from a pause of its own host. In both, the time that it is told moves against both of the host's clocks. A fix needs the cluster to tell agents of its own steps.

**Test.** `ReportedSeriesTest.aRateIsKnownSoonAfterAStepOfTheClustersTime`, which is expected to fail.
