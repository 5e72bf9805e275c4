# Bug 2741: a sum was bounded without a sender whose listed name has `total` in it

Found by an independent test of the fix of bug 2514, with real processes.

**How it showed.** `[otlp]` had `metrics = ["egress.total"]`, which is a counter of bytes. After an agent's restart, `sum(egress_bytes_total)` was bounded at 9 to 11, where it was 20.

**Cause.** A listed name covered only itself and its suffixes. But `OtlpNames` moves `total` to the end of a counter's name, after its unit, and `ratio` to the end of a gauge's. So no sender was awaited for the metric.

**Fix.** In `[otlp]`, a listed name also covers the names that those moves can give.

**Test.** `PushedNamesTest.anOtlpNameCoversItsMetricWhenAWordMovesToTheEnd`.

**Cost.** The unit is not known in advance, so `egress.total` covers all of `egress_*`. An exporter's metrics of that prefix are unknown too while senders are awaited.
