# Bug 1702: the upgrade from 5f83fb2f deleted queries with `every`

Shown on real processes by an independent test of the operator's tools.

**Cause.** The replay dropped a test of `id` from a query of series, counted the whole fleet against the polling budget, and refused an acknowledged put.

**Fix.** `id` names the server unless the stored text lists it as a label of series, as in that release.

**Test.** `OldCatalogTest.aQueryOfOneServersSeriesPollsOnlyThatServer`.

**Cost.** None.
