# Bug 1756: `leeway metric add` changed what stored queries of the label `id` meant

Found by an independent test of the operator's tools.

**How it showed.** `sum(container_memory{id="/docker/db"})` went from 600 to a bounded 0 once the metric was declared.

**Cause.** For a declared metric `id` is the server's id, and a declaration compiles stored queries again.

**Fix.** The API refuses a declaration that would do that, and names the queries. The check is outside the catalog, so stored logs replay as they did. A query that is put at the same moment counts as put after the declaration.

**Rejected.** Keeping each stored query's meaning would make equal texts differ, and the next edit of a rule would change it silently.

**Test.** `MembershipTest.aDeclarationThatWouldChangeWhatAQueryMeansByIdIsRefused`.

**Cost.** A program that selects servers by `id` must declare its metric before it puts the query.
