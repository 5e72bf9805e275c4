# Bug 940: a sender that fell silent while its metric was given up was taken to be gone

Found by the exact reference, as it was being extended.

**How it showed.** In the exact reference, an OTLP sender paused for 15 s while its metric was unknown for another reason, and `absent(g)` was then bounded at 1. Beside a second sender, the sum was that sender's alone.
A silent sender should leave its metric unknown until `forget_after`. StatsD's gauges had the same fault.

**Cause.** A metric that is given up loses all its series, and with them all memory of who sent them.

**Fix.** `AwaitedSenders` remembers each OTLP sender and StatsD gauge whose series were dropped, until it is heard again or forgotten. Beyond 2,000 of them it remembers only their metrics, and beyond 2,000 more, any metric that the input lacks is unknown.

**Test.** `aSenderThatFallsSilentWhileItsMetricIsGivenUpIsUnknownUntilItIsForgotten` in `OtlpConnectionsTest`, and its twin in `StatsdSeriesTest`. The exact reference's twin senders may now stop too.

**Cost.** After a flood of senders or of gauges' series has ended, its metric is unknown for `forget_after`, and no longer for only twice `max_silence`.

**Attack.** Senders were remembered by their hash codes, so a live gauge with the tag `queue:BB` ended the wait for a silent one with `queue:Aa`. They are now remembered by a digest
(`StatsdSeriesTest.aSilentGaugeIsAwaitedThoughItsTagsHaveTheHashCodeOfAnothers`).
