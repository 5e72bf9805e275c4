# Bug 1804: windows knew nothing of a sleep, a pause or a slew

**Partly open.** A pause or a slew of a host that is under 20 ms, or under 0.1% of a window or an offset, widens only plain rates, and only if a round trip shows it. Do not rely on the interval of a rate, an increase or a slope to better than that.

Found by an independent test of membership and clocks.

**How it showed.** After a sleep of 60 s, a rate of 100 was bounded at 300. Under a slew it was 9% off.

**Cause.** Samples are dated by the monotonic clock alone.

**Fix.** `ClockSlips` compares that clock with each time that a relay tells. A result whose window spans too large a slip is not reported. The check is made as a report is read, so it covers programs and nodes alike, and results that were worked out before the agent knew. Rates that are gauges, and values with a maximum age, obey it too. Watching the wall clock would have missed a paused machine, and would have emptied windows at harmless steps.

**Why it is partly open.** A pause that is shorter than a round trip's doubt, or a drift of under 200 ppm, leaves no trace. Only widening every rate on every server could cover those. Above that, an agent sees the slip but not whose it is: coordinators may differ by their declared errors, and a healthy time service corrects either side by milliseconds. To make a window unknown for that would empty a healthy fleet's rates. So a result that is proportional to one rate is widened as it is read (`SlippedReader`). Others cannot be: a slip is learnt after results have been worked out, so the programs and the nodes would both have to work them out again.

**Test.** `ReportedSeriesTest.aRateIsUnknownWhileItsWindowSpansASleepOrAPause` and `aSlewMakesARateUnknownAndLeavesPresentValues`. For the widening, `aRateHoldsTheTruthAfterAVeryShortPause` and `aSlipOfUnderAHundredthOfItsWindowOnlyWidensARate`. `aSlopeHoldsTheTruthAfterAVeryShortPause` is expected to fail.

**Cost.** Rates are unknown during a slew of over 0.1%, or about 1% if they can be widened. An agent whose clock has ever slipped reads its reports by the slower path. Smaller slips still pass.
