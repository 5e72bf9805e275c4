# Bug 2253: a rule about a job was clear while its only exporter had never answered

Found by an independent test of the fix of bug 2034, before its release.

**How it showed.** `max(lag{job="db"}) > 5` was clear and raised no `LeewayAlertUnknown`, although no scrape of `db` had ever succeeded. Version 10 had it unknown.

**Cause.** The agent took such an exporter to be unrelated to every query, even one that named it.

**Fix.** A selector that requires a label of the input's own, such as its `job`, gets `INPUT_FAILED`.

**Test.** `SeriesStoreTest.aSelectorThatNamesAnUnreadInputsJobExpectsItsSeriesThere`.

**Cost.** As in version 10, `sum(errors{job="web",code="500"}) > 0` is unknown while one exporter of `web` has never answered, until some server has had that series.
A rule that names no job is still decided, since nothing tells its exporter from the unrelated one of [bug 2034](bug-2034-unrelated-exporter-keeps-a-page-open.md).
