# Bug 2470: one dropped datagram empties the windows of a server's pages

Found by an independent test of the fix of [1807](bug-1807-statsd-window-spans-a-loss.md), which brought it in.

**How it showed.** After a burst of StatsD, `rate(node_cpu_seconds_total{job="node"}[30s])` was unknown for its whole window. Before that fix it was for 10 s, whatever the window.

**Cause.** What was lost may have had any name and any tags. `[statsd]` had no way to say otherwise, so the only remedy was to add a label to every query. The changelog also advised a `job`, which `[otlp]` does not take.

**First fix.** StatsD could not add to a page's own series: those of an exporter's prefix, and those that a query selects by the page's `job`. A pushed series that matched made the selector ambiguous, so no datagram could have changed it. That left out OTLP, whose senders choose their own `job`, and every page that is no known exporter.

**Fix.** One rule for both inputs replaced it: a loss spares a name that a page has, that was never pushed and that `metrics` does not list (`MetricOrigins`). It is applied as the window is read, so a name that is pushed after the loss takes the sparing back. A name in both places counts both, and is no longer ambiguous.

To spare only the window was not enough. The input also awaits its senders for `max_silence` after a loss, which is 70 s for OTLP by default, and made every name unknown meanwhile. It now spares the same names then, unless it has never heard a whole round, or has no room for some names.

**Test.** In `LostSamplesTest`, `aPagesRateOutlastsADrop`, `aPagesValueIsKnownWhileSendersAreAwaitedAfterADrop`, `aPagesMetricThatWasOncePushedMayAlsoHaveBeenInDroppedDatagrams` and `aDropIsNoLongerSparedOnceThePagesNameTurnsOutToBePushed`.

**Cost.** If the very first push of a page's name is lost, and `metrics` does not list it, windows lack that sample until the next is heard. A checkpoint does not say what a drop spared, so a restart within a window of one empties that window.
