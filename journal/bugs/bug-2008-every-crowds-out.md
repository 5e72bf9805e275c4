# Bug 2008: one token could take the whole budget for `every`

Found by an independent check of a record against the promises.

**How it showed.** After 111 such queries of one token, another's only one was refused.

**Cause.** `PollingBudget` knew no owners.

**Fix.** A put is admitted whenever its token stays within an equal share, and queries beyond their tokens' shares are slowed first. A fixed
limit for each token was rejected, since it would refuse what a cluster with one token can do today. A put that an earlier version logged is
judged by the old rule, so that a replay revives nothing that was refused.

**Test.** `QueryLimitsTest.oneTokenLeavesSomeOfThePollingBudgetToOthers`.

**Cost.** A token that takes more than its share can be slowed by another's new query.
