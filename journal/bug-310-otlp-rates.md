# Bug 310: three OTLP rates were wrong

**How it showed.** A cumulative exponential histogram with no known start gave 13,944 for 500. Deltas every 8 s, beside a gauge every second, gave 80 or 120 for
100. The first collection of deltas whose second request was 3 s late gave 167 for 200.

**Cause.** Any change of the start time was taken for a restart. Any request of a resource was taken for a collection of all its deltas. A delta that is left
out is taken to be zero.

**Fix.** A histogram has restarted only if it starts after its last data point and before its own time. A request counts as a metric's collection only if that
is about due and the request has a metric which came with it before (`Cadence`). **The third is open.** Until the late request arrives, the agent has heard
exactly what it would from a sender whose other series were idle, and OTLP does not mark a collection's end. The only sound rule is never to trust a delta that
is left out, which would leave most delta senders unknown for good. After one late request, deltas are awaited.

**Test.** `OtlpSendersTest.aHistogramWhoseStartIsNotKnownAddsOnlyWhatIsNew` and `thePushesOfAnotherPipelineAreNotDeltasOfZero`.
`deltasThatAreStillOnTheirWayAreNotZeros` is expected to fail.

**Cost.** An idle delta is unknown, and not zero, once its sender has made a collection far sooner than usual, until it is sent again.
