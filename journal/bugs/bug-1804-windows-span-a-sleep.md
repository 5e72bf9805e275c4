# Bug 1804: windows knew nothing of a sleep, a pause or a slew

**Partly open.** A pause or a slew of a host that is under 20 ms, or under 0.1% of a rate's window or an offset, is not allowed for. Do not rely on a rate's interval to better than that.

Found by an independent test of membership and clocks.

**How it showed.** After a sleep of 60 s, a rate of 100 was bounded at 300. Under a slew it was 9% off.

**Cause.** Samples are dated by the monotonic clock alone.

**Fix.** `ClockSlips` compares that clock with each time that a relay tells. A result whose window spans too large a slip is not reported. The check is made as a report is read, so it covers programs and nodes alike, and results that were worked out before the agent knew. Rates that are gauges, and values with a maximum age, obey it too. Watching the wall clock would have missed a paused machine, and would have emptied windows at harmless steps.

**Test.** `ReportedSeriesTest.aRateIsUnknownWhileItsWindowSpansASleepOrAPause` and `aSlewMakesARateUnknownAndLeavesPresentValues`.

**Cost.** Rates are unknown during a slew of over 0.1%. A step of the cluster's time makes rates unknown everywhere, in windows of up to a thousand times the step. An agent whose clock has ever slipped reads its reports by the slower path. Smaller slips still pass.
