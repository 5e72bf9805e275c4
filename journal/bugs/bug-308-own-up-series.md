# Bug 308: an input's own `up` series were dropped

Found by the review of the agent that examined bbc28c73.

**How it showed.** A federation page had `up{job="db"} 0`, and a program pushed `up:0|g`. In both cases `up == 0` was clear.

**Cause.** The name was kept for the series that the agent adds for each page.

**Fix.** A page's `up` series are published beside the agent's. One with no labels is the same series as the agent's, so `up` is unknown if the two differ.
Pushed inputs treat `up` as any other metric.

**Test.** `PrometheusInputTest.aPagesOwnUpSeriesAreKeptBesideTheAgents` and `StatsdSeriesTest.aMetricNamedUpIsLikeAnyOther`.

**Cost.** `up` is unknown, and not 0, while a page that has labelled `up` series is down. On a server with `[statsd]` or `[otlp]` it is unknown for the first
`max_silence`, as other metrics are.

**Attack.** A review of the paths by which `up` is published, fails and is reloaded found nothing.
