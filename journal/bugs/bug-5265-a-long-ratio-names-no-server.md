# Bug 5265: the page of a long ratio names no server

Found by an independent comparison with Prometheus.

**How it shows.** A ratio over `[1h]` pages with no `servers`, and one over `[20s]` names them.

**Cause.** `ServerRanking.causeOf` gives up on any window over answers.

**Mend.** A mean over the steps of a sum of rates is ranked by the same rate on the agents, over the window's whole length. The last two minutes alone could name the innocent.
No agent knows the past of any other window, so those still name nobody.

**Test.** `ServerRankingTest.aLongRatioIsRankedAsItsAgentsOwnWindowsWouldBe`. On real processes, the page of an hour's ratio named the one server with errors.
