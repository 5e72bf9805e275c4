# Bug 6951: every poll went through every zone while a coordinator was down

Found in [a replay of a coordinator's death](../taking-over.md).

**How it showed.** With 24,000 servers of gauges, each of three survivors worked twice as long as each of four had, at every beat until the fourth came back.

**Cause.** `Splits` asks at every poll whether a region may be paging alone. While any peer was out of touch, it looked up every zone's pins and whether the zone had been heard. Gauges' moves cause thousands of polls a beat,
so the cost grew with the square of the fleet.

**Fix.** The rounds give the set of zones that were heard, and only the others are looked at. The verdict is the same at every poll.

**Tests.** `FiringsOfARegionTest` checks the verdict. No test counts the work: `leeway replay --costs` with a `kill_coordinator` fault shows it.
