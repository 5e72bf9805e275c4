# Bug 1817: some of Micrometer's meters had other names than in its Prometheus registry

Found by an independent test of the agent's inputs.

**How it showed.** The counter `orders.created` was `orders_total` on a scraped server and `orders_created_total` on a bridged one, so their sum was half.

**Cause.** The bridge dropped no reserved suffix.

**Fix.** It drops them as that registry does.

**Test.** `MeterSeriesTest.metersHaveTheNamesThatThePrometheusRegistryGivesThem`, which asks the real registry.

**Cost.** Queries of such meters must change, as the changelog says.
