# Bug 2515: three more kinds of Micrometer's meters lacked their Prometheus names

Found by an independent test of the agent's inputs.

**How it showed.** One server used the bridge, and another had the same meters on a page. Sums of some names were bounded at half.

**Cause.** The bridge gave a `LongTaskTimer` no buckets, kept a name's first digit, and named a custom meter's measurements as a timer's.

**Fix.** All three have the names of Micrometer's Prometheus registry.

**Test.** In `MeterSeriesTest`, `metersHaveTheNamesThatThePrometheusRegistryGivesThem`, `aCustomMeterHasTheSeriesThatThePrometheusRegistryGivesIt` and `runningTasksHaveTheBucketsThatThePrometheusRegistryGivesThem`.

**Cost.** Queries of the old names of the last two kinds must be changed.
