# Bug 1804: windows knew nothing of a sleep, a pause or a slew

**Partly open.** A pause or a slew of a host widens its rates, increases and slopes only once a round trip has shown it, and the input has been read again. One that is within the agent's doubt about the time, or under 200 ppm, never shows. Allow for that much in a window's length.

Found by an independent test of membership and clocks.

**How it showed.** After a sleep of 60 s, a rate of 100 was bounded at 300. Under a slew it was 9% off.

**Cause.** Samples are dated by the monotonic clock alone.

**Fix.** `ClockSlips` compares that clock with each time that a relay tells. A result whose window spans too large a slip is not reported. The check is made as a report is read, so it covers programs and nodes alike, and results that were worked out before the agent knew. Rates that are gauges, and values with a maximum age, obey it too. Watching the wall clock would have missed a paused machine, and would have emptied windows at harmless steps.

A slip of under 1% of a window widens it, since to make it unknown would empty a healthy fleet's rates. At first only a plain rate was widened, as it was read. Now a window adds the slip to the doubt about the time that it covers, so every formula gets it, in programs and nodes alike, and it cancels in ratios. A slope is bounded from the sums that it already keeps (`Moments.slopeDespite`).

**Why it is partly open.** A pause that is shorter than a round trip's doubt, or a drift of under 200 ppm, leaves no trace. Only widening every rate on every server could cover those. A formula that was worked out just before a slip of under 0.1% came to light stands until the next read, and an offset repeats it.

**What failed.** Every window's length was widened by 200 ppm and the agent's doubt about the time. The marked test passed, but healthy rates lost their precision: five cases of `ReportedSeriesTest` failed, and so did `series.test`, where a fleet with no fault must bound a 5 to within 0.001. It was undone.

**Test.** `ReportedSeriesTest.aRateIsUnknownWhileItsWindowSpansASleepOrAPause` and `aSlewMakesARateUnknownAndLeavesPresentValues`. For the widening, `aSlopeHoldsTheTruthAfterAVeryShortPause` and `aSlipOfUnderAHundredthOfItsWindowWidensEveryFunctionOfTime`. `aRateHoldsTheTruthAfterAPauseThatNoRoundTripShows` is expected to fail.

**Cost.** Windows are unknown during a slew of over about 1%. Any slip that is seen widens a window's length by that and about 25 ms each way. An agent whose clock has ever slipped reads its reports by the slower path.
