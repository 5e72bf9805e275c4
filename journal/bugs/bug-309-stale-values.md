# Bug 309: dead or stale values stayed bounded

Found by the reviews of the agent and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** A process that had restarted was added to its successor for 12 s. A metric that its sender left out, or whose sender's clock went back, stood
for as long. A sample that a page stamped an hour ago counted as current.

**Cause.** An OTLP metric ended only when its feed grew old, two intervals after `max_silence`. Timestamps on pages were not read.

**Fix.** `MetricStream` fails its feed at the first sample after `max_silence`. It does so after a second if a collection leaves the metric out or has an
earlier time that no collection had, and at once if another process of the job appears, until it is heard again. A sample that is stamped over five minutes from
the present, which Prometheus would not show either, makes its metric unknown.

**Test.** `OtlpSendersTest.aProcessIsNotAddedToTheOneThatMayHaveReplacedIt`, the three tests after it, and
`PrometheusInputTest.aSampleThatWasStampedLongAgoIsNotCurrent`.

**Cost.** A sender whose period is exactly `max_silence` is now unknown from time to time. One stale sample makes its whole metric unknown.

**Attack.** An OTLP data point from an hour ago, as a collector sends when it empties its queue, was taken to be current. One that is over five minutes from the
present now makes its metric unknown, as on a page (`OtlpSendersTest.aDataPointFromLongAgoIsNotCurrent`). Senders that stop were added to the exact reference,
which found [bug 750](bug-750-split-after-silence.md).
