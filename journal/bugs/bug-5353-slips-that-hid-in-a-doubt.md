# Bugs 5353 and 5361: a pause or a slew hid in the doubt about the time

Found by an independent test of agents and relays. At a far site, a pause of 100 ms bounded a rate of 1,000 at [1009.9, 1010.3] (5353). Beside a near relay, a slew of 500 ppm bounded it at [1000.2, 1000.6] (5361).

**Cause.** `ClockSlips` saw a slip only if two times did not overlap, and a far site's are 200 ms wide. It allowed 200 ppm for what it could not see.

**Fix.** Both ends of the time moving one way by over 15 ms is a slip too, since most of the width is the relay's and is the same each time. If the relay becomes less sure, the agent drops its sharper time, which would hide that. Every window now allows for 500 ppm, which is the most that ntpd slews.

To see 500 ppm in time, the relay would have to take a lag of 1 ms for a slip. Ordinary jitter would then widen windows by 25 ms.

**Cost.** Every rate is at least 0.1% wide where it was 0.04%, and a slope 0.5% where it was 0.2%. [Three checks of that width changed](../changed-checks.md).

**Tests.** `ReportedSeriesTest.aRateHoldsTheTruthAfterAPauseThatIsShorterThanItsRelaysDoubt` and `aRateHoldsTheTruthUnderASlewOfNtpd`.

## What is left: bug 6301

A faster slew is unseen until it has added up to about 15 ms between round trips, or to the whole doubt. To allow for 15 ms in every window would make a rate over 10 s 0.3% wide. `aRateHoldsTheTruthUnderAFasterSlew` is expected to fail.
