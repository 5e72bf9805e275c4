# Bug 1510: a million changing servers overload the coordinators

**Open.** A million servers enrol, but 16 coordinators then have too little time for queries.

Found by the bench.

**How it showed.** At first they never recovered once about 15,000 of 50,000 queries were put, probably as in [bug 1630](bug-1630-overload-feeds-itself.md). A later version did not finish enrolling.

**Cause.** Being behind set off work that was meant for failures, which [is mended](../behind-is-not-broken.md). A later run was sunk by its puts, each of which searched every zone, and [that is mended too](../following-the-roster.md).

**Tests.** `EnrolmentFloodTest`, `EnrolmentPacerTest`, `StandingSelectorsTest`, `HandedOnListsTest` and `ChurnWithoutTheCatalogTest` cover what is mended. None of the rest is small enough for CI. `testing/tools/machines` shows it with `--living --sources 1000000 --queries 50000`.
