# Bug 2047: a pause of a relay's machine made its agents' rates unknown

Found by an independent test of the fixes of the agent. The fix of 1804 brought it in.

**How it showed.** After pauses of 0.1 to 0.3 s, a rate over 40 s lacked healthy servers, and did again for 14 s one window later.

**Cause.** The relay tells too early a time until it next hears from a coordinator. `ClockSlips` took that error and its correction for two slips of the agent's own clock, and distrusted a window with an end near them.

**Fix.** A relay's pause can only make an agent's clock seem to gain. Such a gain is forgotten as far as the time comes back within 30 s. A loss is never forgotten.

**What failed.** The first fix forgot a gain only if one correction undid it all. On real processes, one pause in seven still cost a window.

**Not chosen.** To believe a gain only when a second round trip confirms it would give a wrong rate for a beat under a real slew.

**Test.** `ReportedSeriesTest.aRateStaysKnownAfterARelayHasBrieflyToldAWrongTime`.

**Cost.** None. An agent's rates are still unknown for as long as it has the wrong time, which is about a beat.
