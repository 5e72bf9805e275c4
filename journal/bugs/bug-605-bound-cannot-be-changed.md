# Bug 605: a bound could not always be changed

Found by the reviews of links and of membership and operations that examined bbc28c73.

**How it showed.** With memory full, a change of bound was refused unless it came from the query's own token. And after a longer lease, a looser bound on a query with `every` was refused.

**Cause.** `Admission` spared a put its checks only if the owner stayed the same. `Catalog.put` checked every limit again, whatever had changed.

**Fix.** A put that keeps the expression, and asks no more often, meets no limit on cost in either place. If it comes from another token that has no room for the query, the
query keeps its owner.

**Tests.** `AdmissionTest.anotherTokenCanChangeABoundInAFullCluster` and `FleetTest.theBoundOfAQueryThatNoLongerFitsCanStillBeChanged`.

**Cost.** A put has a new result in version 6.

**Attack.** A token that had 10,000 queries was still refused. The query now keeps its owner then too: `QueryLimitsTest.aTokenThatHasUsedItsQuotaCanStillChangeTheBoundOfAnothersQuery`.
