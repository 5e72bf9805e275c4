# Bug 606: traffic beyond its budgets

**How it showed.** A query with `every 200ms` that was put before its 800 servers joined polled 12,000 reports a beat, where one query may poll 10,400. The excess grew with the fleet.

**Cause.** The budget was checked only at the put.

**Fix.** `PollingBudget.slowDown` goes through the frequent queries from the oldest, and halves each one's pace until it fits. It depends only on the catalog, so all coordinators agree.
A slowed query is still answered at every beat, the status names it in a warning, and it resumes its pace when there is room.

**Tests.** `CostOfPrecisionTest.aFrequentQueryKeepsToItsBudgetAsServersJoin` and `QueryLimitsTest.theNewestQueriesAreSlowedWhenTheirMembersJoinAndResumeWhenThereIsRoom`.

**Cost.** Such a query gets fewer answers between beats than it asked for.
