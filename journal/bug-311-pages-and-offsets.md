# Bug 311: a slow exporter, a cut page, a page that was no page, many timers and an offset each gave a wrong value

**How it showed.** A steady 1,000 a second was bounded at 930. An OpenMetrics page without its end gave 1 for 1,000. A page that said `OK` had no series, and
was up. Among 15,000 timers a silent gauge was left out. An offset into an outage gave a sample from 5 s away.

**Cause.** A sample was dated by its request. Nothing looked for `# EOF`, or at the lines of metrics that no query needed. A full list of names lost a wanted
metric that was unknown. `Delay` took the nearest sample at any distance.

**Fix.** What a read takes beyond 50 ms is doubt about its time, which widens rates and slopes. OpenMetrics needs its last line, and a page with text needs a
sample. A wanted metric is always recorded. An offset is unknown if no sample is within half of the longest step, beside the spacing of kept samples. **A part
is open.** The first 50 ms are not allowed for, because every healthy read would then spend much of the bound of a short window. That can be 0.5% of a rate over
10 s. A gauge from `rates.NAME` is one number, and is still dated by the request.

**Test.** In `PrometheusInputTest`, `aSlowScrapeMayHaveBeenTakenAtAnyTimeWhileItLasted` and `aPageWithTextButNoSampleIsNoExportersPage`;
`PageTest.anOpenMetricsPageIsWholeOnlyWithItsLastLine`; `StatsdSeriesTest.aSilentGaugeIsUnknownHoweverManyOtherNamesThereAre`; and
`OutageTest.anOffsetThatFallsInAnOutageIsUnknown`. `aSlowScrapeDoesNotRaiseARateThatIsAGauge` is expected to fail.

**Cost.** An exporter that always takes 150 ms widens a rate over 10 s by 1% each way, so it needs a longer window or a looser bound.
