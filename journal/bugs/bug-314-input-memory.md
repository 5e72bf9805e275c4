# Bug 314: inputs within the limits made the daemon run out of memory

Found by the review of the agent that examined bbc28c73.

**How it showed.** An OTLP request of 2 KB with a million empty data points ended the daemon. So did StatsD names of 60 KB, and two honest pages of 19,600
series with long labels.

**Cause.** The limits counted series and not bytes, names had none, and a request was built in full before any applied.

**Fix.** The inputs that have series share 24 MiB equally, and one that goes over its share gives up its largest metric as it parses. Pushed entries are weighed
again as their histograms grow. A name that is longer than any expression is not kept. `RequestSize` counts the parts of an OTLP request before they are built,
and streams keep digests of their resources and scopes.

**Test.** `OtlpSendersTest.aSmallRequestOfVeryManyDataPointsIsRefusedBeforeItIsBuilt`, `PrometheusInputTest.longLabelsCostOnlyTheLargestMetrics`, and in
`StatsdSeriesTest`, `namesThatNoQueryCouldSpellTakeNoRoom` and `histogramsThatGrowTooLargeCostOnlyTheirOwnMetric`.

**Cost.** With several inputs, or long labels, an input holds fewer than 20,000 series. A request in protobuf is read twice.

**Attack.** A daemon with the packaged heap, and a page of 19,600 long series under four rates, was sent requests just within the limits: 249,000 empty data
points, metrics, resources or attributes, 54,000 metrics, and two million buckets. It survived all of them. A request of 83,000 attributes with one name took 24
s, in which no other sender was heard. They are now joined in one pass (`OtlpSendersTest.veryManyAttributesWithOneNameAreJoinedInOnePass`).
