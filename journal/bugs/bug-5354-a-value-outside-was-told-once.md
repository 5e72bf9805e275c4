# Bugs 5354 and 5355: a value outside its range was told only once

Found by an independent test of agents and relays. A server reported 500 in a range of 0 to 100, and died. Later answers were widened to [99, 199] for a true 599, and an alert was clear. In 5354 the relay's link was held up for 3.5 s. In 5355 the relay was cut off, and its partner took over.

**Cause.** Only the digest of that instant named the value, and the owner drops a digest whose round is over. A relay that stood down told nobody what it had heard, and erased it at its next takeover.

**Fix.** Every digest repeats such a value until its server is heard again, whether its report counted, came late or was never collected. A relay that stands down sends its outliers once a beat (`OutlierHandover`, `KeptOutliers`), of gauges and of series. The owner passes them to the active relay, which takes each unless it has heard a later value. The standby stops once the catalog has the mark, or the active relay hears the server.

Having the owner write the marks itself was simpler. But the answers would then have waited for the catalog, and a server that had since been heard inside would have stayed open.

**What is left.** While the only relay that heard the value is cut off, the range is assumed, since nobody else can know.

**Cost.** Each report's gauges are compared with their ranges twice.

**Tests.** `OutlierTest.everyDigestRepeatsAReportedValueUntilItsServerIsHeardAgain` and `aValueThatOnlyAReplacedRelayHeardIsRemembered`. Three attempts to stage the held link in the simulation passed without the fix, because the agent's move told of the rise too. The first test loses the moves.
