# Bug 302: a Micrometer gauge that threw or hung was left out

Found by the review of the agent that examined bbc28c73.

**How it showed.** A backlog of 5,000 could no longer be read. `max(backlog)` was bounded at 3, and its alert cleared. A gauge that hung from its first call
left its server out of a bounded sum.

**Cause.** Micrometer turns an exception into NaN, which `max` passes over. A feed that had gone stale was taken to lack every metric that it had not yet shown.

**Fix.** NaN from a meter makes its metric unknown. The feeds of the library, of Micrometer and of pushed inputs vouch that they lack a metric only while they
are being read (`FeedConfig.gainsMetricsUnread`).

**Test.** `MeterSeriesTest.aGaugeWhoseFunctionThrowsMakesItsMetricUnknown` and `LeewayMeterRegistryTest.aGaugeThatHangsFromItsFirstCallIsUnknownAndNotAbsent`.

**Cost.** While such a feed fails or hangs, every query of series is unknown on that server, and not only those of its own metrics.

**Attack.** The bridge held, by reading and in a real cluster. The same gauge sent by OTLP did not: NaN was passed over, and `max` was 3 for 5,000. It now makes
the metric unknown (`OtlpSendersTest.aGaugeThatCouldNotBeReadIsNotPassedOver`). The library's counters and histograms dropped amounts such as NaN, and now start
their windows again (`InstrumentsTest.anAmountThatCannotBeCountedLeavesItsMetricUnknownForASample`). A callback of the real SDK for Java that threw left its
metric unknown. NaN on an exporter's page still means what it does in Prometheus.

**A second attack** read the paths of NaN through OTLP and the library, and found no wrong value. One NaN costs its whole metric on that server, and no other metric, for as long as it is sent. The changelog now says so.
