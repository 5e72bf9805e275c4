# Bug 2222: a token within its share of the budget for `every` was slowed

Found by an independent test of the limits.

**How it showed.** It polled 7,000 of its 12,000 reports a beat, while another token kept more than its own share.

**Cause.** Queries with one selector are polled together, but each counted in full towards its token's share.

**Fix.** A selector counts once for each token, as it does at admission.

**Test.** `QueryLimitsTest.aSelectorCountsOnceTowardsItsTokensShareOfPolling`.

**Cost.** None.
