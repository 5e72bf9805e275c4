# Bug 5266: a page named only the innocent if the server at fault was new

Found by an independent comparison with Prometheus.

**How it showed.** A server joined and gave all the errors of a ratio. The page named the two that had none.

**Cause.** The ranking of the alert's servers did not allow partial windows, though the alert did. And it named servers whose value was 0.

**Mend.** The ranking has the alert's allowance, and a server that adds exactly nothing to a rising sum is not named.

**Tests.** A row of `ServerRankingTest.ranksWhatTheFirstAggregateTakesIn`, and `aServerThatAddsNothingIsAtFaultOnlyForAShortfall`.

**Cost.** None.
