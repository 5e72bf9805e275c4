# Bug 2470: one dropped datagram empties the windows of a server's pages

**Partly open.** By default, a lost OTLP request makes its server missing for a whole window from queries of any metric. A dropped StatsD datagram does too, unless the metric has its exporter's prefix, as `node_*` has, or the query names the page's `job`. List what is pushed in `metrics` of `[statsd]` and of `[otlp]`.

Found by an independent test of the fix of [1807](bug-1807-statsd-window-spans-a-loss.md), which brought it in.

**How it showed.** After a burst of StatsD, `rate(node_cpu_seconds_total{job="node"}[30s])` was unknown for its whole window. Before that fix it was for 10 s, whatever the window.

**Cause.** What was lost may have had any name and any tags. `[statsd]` had no way to say otherwise, so the only remedy was to add a label to every query. The changelog also advised a `job`, which `[otlp]` does not take.

**Fix.** By default, StatsD cannot add to a page's own series: those of an exporter's prefix, and those that a query selects by the page's `job`. A pushed series that matches such a selector makes it ambiguous. So no datagram could have given that selector another value, and a drop spares it. `[statsd]` also takes `metrics`, which replaces that rule: a drop then spares the windows of other metrics that only pages or gauges have had.

**Why the rest stays.** A program may push a name that is also on its page, and the agent sees the same history whether or not the lost datagram had it. To spare every name on a page would bring back 1807, and to refuse every such name would break programs that work. OTLP senders choose their own `job`, and a Collector's receivers use exporters' names, so the rule would refuse ordinary use there.

**Test.** `LostSamplesTest.aDropSparesAPagesOwnSeries`, `whatADropSparesCouldNotHaveBeenPushed`, `aDropDoesNotSpareAJobThatThePushedInputWasGivenToo` and `aDropSparesAPagesMetricThatIsSaidNotToBePushed`. `aPagesRateOutlastsADrop` is expected to fail.

**Cost.** Whoever sends a page's own series by StatsD must list them in `metrics`. If `metrics` leaves out a name that is both pushed and on a page, its first sample can be lost unnoticed. A checkpoint does not say what a drop spared, so a restart within a window of one empties that window.
