# Bug 311: a slow exporter, a cut page, a page that was no page, many timers and an offset each gave a wrong value

Found by the review of the agent that examined bbc28c73.

**How it showed.** A steady 1,000 a second was bounded at 930. An OpenMetrics page without its end gave 1 for 1,000. A page that said `OK` had no series, and
was up. Among 15,000 timers a silent gauge was left out. An offset into an outage gave a sample from 5 s away.

**Cause.** A sample was dated by its request. Nothing looked for `# EOF`, or at the lines of metrics that no query needed. A full list of names lost a wanted
metric that was unknown. `Delay` took the nearest sample at any distance.

**Fix.** All the time that a read takes is doubt about its time, which widens rates and slopes. OpenMetrics needs its last line, and a page with text needs a
sample. A wanted metric is always recorded. An offset is unknown if no sample is within half of the longest step, beside the spacing of kept samples. A rate
that is a gauge is one number, so it is dated by the middle of each read, and is unknown if it could be 1% off.

**Test.** In `PrometheusInputTest`, `aSlowScrapeMayHaveBeenTakenAtAnyTimeWhileItLasted` and `aPageWithTextButNoSampleIsNoExportersPage`;
`HttpPageTest.anOpenMetricsPageIsWholeOnlyWithItsLastLine`; `StatsdSeriesTest.aSilentGaugeIsUnknownHoweverManyOtherNamesThereAre`; and
`OutageTest.anOffsetThatFallsInAnOutageIsUnknown`. Also `aSlowScrapeDoesNotRaiseARateThatIsAGauge` and `evenAPromptScrapeIsUnsureOfItsTimeButStaysNarrow`.

**Cost.** Reads of 20 ms make a rate over 10 s 0.4% wide, and a slope 3%. So `rate(x[10s]) within 1%` needs reads of under 50 ms, and so does a gauge's rate
with a `window` of 5 s. A slower exporter needs a longer window or a looser bound.

**Attack.** The first fix forgave 50 ms of each read, so that a steady 1,000 was exactly 1,002. It also left out the rates of `[host]`, `[nginx]` and
Micrometer, and the library's sampler, where one slow gauge bounded a rate at two thirds of the truth
(`HostTroubleTest.aSlowInstrumentMayHaveBeenReadAtAnyTimeWhileItLasted`). A page that said `Error 503 Service Unavailable` passed for a sample. All are mended.
The exact reference now has slow, stale and foreign pages. The tutorial, the nginx example and the comparison with Prometheus still pass.

**A second attack** read `Rate`'s doubt and the means of `Moments`, and found no wrong value. With the default `window`, a gauge's rate from an exporter that takes over 50 ms is never known. The log and the changelog say so.
