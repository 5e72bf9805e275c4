# Bug 1003: pages of formulas named healthy servers

Found by a test of queries and alerts, with real processes.

**How it showed.** One of four servers was hot. The pages of `max(temp) * 100 > 9000` and `90 < max(temp)` named all four. That of `max(g{site="a"}) > 90 or max(g{site="b"}) > 90` named only the healthy site's.

**Cause.** The ranking was of the first aggregate, whichever side had fired, and its direction and threshold were known only if the alert was one aggregate and a constant.

**Fix.** `ServerRanking` follows the formula down to the aggregate, and so knows whether its rise or its fall fires the alert. A max or a min within a formula names only the servers that may have that value. There is no ranking if either side of an `or` may have fired.

**Tests.** `ServerRankingTest`, and `PageEndsTest.aMaximumWithinAFormulaNamesOnlyTheServersThatMayHaveIt`.

**Cost.** The page of an `or` names no server, and that of a max within a formula leaves out a second server at fault.

**What is no bug.** With all of one side's members retired, such an `or` of gauges is unknown, and keeps its page until the query is changed. That is promised of any alert with an aggregate over no members, and `LeewayAlertUnknown` tells of it.

**Attack.** An independent test tried 20 formulas, and none named a healthy server. An `and` of two maxima names only the first one's server.

**Test today.** `ServerRankingsTest.onlyTheServersAtFaultAreNamed`.
