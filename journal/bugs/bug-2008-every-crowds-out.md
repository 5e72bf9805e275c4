# Bug 2008: one token can take the whole budget for `every`

**Open.** One token's queries can take the whole budget for `every`, so that others' are refused. An administrator can delete some.

Found by an independent check of a record against the promises.

**How it showed.** After 111 such queries of one token, another's only one was refused.

**Cause.** `PollingBudget` knows no owners.

**Fix.** None has been tried.

**Test.** `QueryLimitsTest.oneTokenLeavesSomeOfThePollingBudgetToOthers`.
