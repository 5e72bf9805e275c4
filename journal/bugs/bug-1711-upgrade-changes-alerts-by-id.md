# Bug 1711: the upgrade ended a dead server's page, and made a clear alert fire

Shown on real processes by an independent test of the operator's tools.

**Cause.** An old alert on series with `by (id)` was decided on each server and named its groups by `instance`. The same text now means otherwise.

**Fix.** Conversion writes `instance` for `id` in such an alert.

**Test.** `ConversionTest.anAlertOnEachServersSeriesKeepsItsGroupsAndItsCounts`.

**Cost.** The stored text changes.
