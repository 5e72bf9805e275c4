# Bug 1804: windows knew nothing of a sleep, a pause or a slew

Found by an independent test of membership and clocks.

**How it showed.** After a sleep of 60 s, a rate of 100 was bounded at 300. Under a slew it was 9% off.

**Cause.** Samples are dated by the monotonic clock alone.

**Fix.** `ClockSlips` compares that clock with each time that a relay tells. A result whose window spans too large a slip is not reported. The check is made as a report is read, so it covers programs and nodes alike, and results that were worked out before the agent knew. Rates that are gauges, and values with a maximum age, obey it too. Watching the wall clock would have missed a paused machine, and would have emptied windows at harmless steps.

A slip of under 1% of a window widens it, since to make it unknown would empty a healthy fleet's rates. At first only a plain rate was widened, as it was read. Now a window adds the slip to the doubt about the time that it covers, so every formula gets it, in programs and nodes alike, and it cancels in ratios. A slope is bounded from the sums that it already keeps (`Moments.slopeDespite`).

A drift of under 200 ppm leaves no trace, so every window of an agent in a cluster is widened by that much. A rate of 100 is then 99.98 to 100.02, and a slope of 100 is 99.9 to 100.1.

**What is assumed.** A pause that is shorter than a round trip's doubt gives the same readings of both clocks as a slow round trip, so no design can see it. To add that doubt to every window would cost a site with 150 ms of it 3% over 10 s, and leave it no rate `within 1%`. A formula that was worked out just before a slip of under 0.1% came to light stands until the next read, and an offset repeats it. Both are in the guarantees.

**What failed.** Every window's length was widened by 200 ppm and the agent's doubt about the time. The marked test passed, but healthy rates lost their precision: five cases of `ReportedSeriesTest` failed, and so did `series.test`, where a fleet with no fault must bound a 5 to within 0.001. It was undone. The 200 ppm alone were later kept, and those tests now expect exactly that width.

**Test.** `ReportedSeriesTest.aRateIsUnknownWhileItsWindowSpansASleepOrAPause` and `aSlewMakesARateUnknownAndLeavesPresentValues`. For the widening, `aSlopeHoldsTheTruthAfterAVeryShortPause` and `aSlipOfUnderAHundredthOfItsWindowWidensEveryFunctionOfTime`. For the drift, `aRateHoldsTheTruthAfterAPauseThatNoRoundTripShows` and `aRateHoldsTheTruthUnderADriftThatNoRoundTripShows`.

**Cost.** Windows are unknown during a slew of over about 1%. Any slip that is seen widens a window's length by that and about 25 ms each way. An agent whose clock has ever slipped reads its reports by the slower path.
