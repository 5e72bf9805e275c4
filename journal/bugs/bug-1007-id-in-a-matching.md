# Bug 1007: a series' label `id` in `on (...)` was taken for the server's id

Found by a test of queries and alerts, with real processes.

**How it showed.** With cAdvisor's series, `mem / on (instance, id) lim` was bounded with one group for each server, in which its containers' ratios were added up. `count(wanted unless on (id) running)` matched only within each server, and its alert paged falsely.

**Cause.** A schema was made from the labels in selectors and in `by`. One that only a matching named was left out, and `id` is the server's unless the schema says otherwise.

**Fix.** An `id` in a matching counts as named. A stored query is corrected, and one that needs series of different servers to be matched is then not exact, and so is unavailable.

**Tests.** `SchemasTest.anIdThatOnlyAMatchingNamesIsALabelOfSeriesToo`, and the test after it.

**Cost.** A match `on (id)` alone of undeclared metrics is refused, as it is for any other label of series.

**Attack.** An independent test reran the first cases, and took 16 old queries through an upgrade and two restores. None was lost.

**Test today.** `MatchingOnIdTest.anIdThatOnlyAMatchingNamesIsALabelOfSeriesToo`.
