# Bug 2470: one dropped datagram empties the windows of a server's pages

**Partly open.** By default, a dropped StatsD datagram or a lost OTLP request makes its server missing for a whole window from queries of any metric, even an exporter's. List what is pushed in `metrics` of `[statsd]` and of `[otlp]`.

Found by an independent test of the fix of [1807](bug-1807-statsd-window-spans-a-loss.md), which brought it in.

**How it showed.** After a burst of StatsD, `rate(node_cpu_seconds_total{job="node"}[30s])` was unknown for its whole window. Before that fix it was for 10 s, whatever the window.

**Cause.** What was lost may have had any name and any tags. `[statsd]` had no way to say otherwise, so the only remedy was to add a label to every query. The changelog also advised a `job`, which `[otlp]` does not take.

**Fix.** `[statsd]` takes `metrics`. A drop then spares the windows of other metrics that only pages or gauges have had.

**Why the rest stays.** By default the agent sees the same history whether or not the lost datagram had a page's metric. To undo 1807's fix would bring back a wrong bounded answer, which is worse than a true widened one.

**Test.** `LostSamplesTest.aDropSparesAPagesMetricThatIsSaidNotToBePushed`. `aPagesRateOutlastsADrop` is expected to fail.

**Cost.** None, unless `metrics` leaves out a name that is both pushed and on a page. Its first sample can then be lost unnoticed.
