# Bug 5265: the page of a long ratio names no server

*Open.* No mend has been tried.

Found by an independent comparison with Prometheus.

**How it shows.** A ratio over `[1h]` pages with no `servers`, and one over `[20s]` names them.

**Cause.** `ServerRanking.causeOf` gives up on any window over answers.

**A mend to try.** Rank by the agents' own window of a long rate. The last two minutes alone could name the innocent.

**Test.** `ServerRankingTest.aLongRatioHasARanking`, which is expected to fail.
