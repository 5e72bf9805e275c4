# Bug 750: after a silence, the first part of a split collection passed for the whole

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by the exact reference, as it was being extended.

**How it showed.** The exact reference found it once its OTLP senders could stop for 15 s. Two gauges of 100 came in two requests after the silence, and their sum was
bounded at 100 until the second arrived.

**Cause.** A series is gone when its sender has gone on without it for `max_silence`. The time in which the sender sent nothing at all counted towards that.

**Fix.** `MetricStream` counts that time from the end of the last silence.

**Test.** `OtlpSendersTest.aSenderThatWasSilentHasNotGoneOnWithoutItsSeries`, and `ExactReferenceTest.honestSendersThatCanPassForSomethingElseDoNotMisleadIt`.

**Cost.** A sender that comes back without some series leaves its metric unknown for another `max_silence`.
