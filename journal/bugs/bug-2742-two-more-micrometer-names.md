# Bug 2742: a tag and a custom meter of Micrometer's lacked their Prometheus names

Found by an independent test of the fix of [bug 2515](bug-2515-micrometer-lacks-series.md), with real processes.

**How it showed.** One server used the bridge, and another had the same meters on a page. Of 74 sums, two were bounded at half.

**Cause.** The bridge kept the first digit of a tag's key, and added the base unit to a meter of type `OTHER`. Micrometer's Prometheus registry does neither.

**Fix.** Both are named as that registry names them.

**What was left alone.** That registry gives 1 for any gauge whose name ends in `.info`. The bridge gives the value that the program set, which for such gauges is usually 1 too.

**Test.** In `MeterSeriesTest`, `aCustomMeterHasItsUnitOnlyWhereThePrometheusRegistryGivesIt` and `aTagThatBeginsWithADigitHasTheLabelThatThePrometheusRegistryGivesIt`.

**Cost.** Queries of the old names must be changed, as the changelog says.
