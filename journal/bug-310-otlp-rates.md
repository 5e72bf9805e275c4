# Bug 310: three OTLP rates were wrong

**How it showed.** A cumulative exponential histogram with no known start gave 13,944 for 500. Deltas every 8 s, beside a gauge every second, gave 80 or 120 for
100. The first collection of deltas whose second request was 3 s late gave 167 for 200.

**Cause.** Any change of the start time was taken for a restart. Any request of a resource was taken for a collection of all its deltas. A delta that is left
out is taken to be zero.

**Fix.** A histogram has restarted only if it starts after its last data point and before its own time. A request counts as a metric's collection only if that
is about due and the request has a metric which came with it before (`Cadence`). A delta that is left out is awaited, as any series is. Until a late request
arrives, the agent has heard exactly what it would from a sender whose other series were idle, so it cannot know, and asks for a setting: `whole_collections`
promises that no collection is split. Totals are unknown for `max_silence` after a collection that lacked a delta, even if later ones are whole. **One case is
open.** A late part may have a series that the agent does not know, or that has not been sent for `max_silence`. Nothing shows that it exists, and OTLP does not
mark a collection's end. Holding every collection back would make every answer old, and would still be wrong for a part that came later yet.

**Test.** `OtlpSendersTest.aHistogramWhoseStartIsNotKnownAddsOnlyWhatIsNew` and `thePushesOfAnotherPipelineAreNotDeltasOfZero`. Then
`deltasThatAreStillOnTheirWayAreNotZeros` and `aDeltaMayStillComeAfterTheNextCollection`. `aNewSeriesThatIsStillOnItsWayIsNotLeftOut` is expected to fail.

**Cost.** An idle delta is unknown, and not zero, once its sender has made a collection far sooner than usual, until it is sent again. Without
`whole_collections`, a metric of deltas is unknown while any of its series has lately been idle.

**Attack.** The exact reference now requires every delta that is sent to count, however late. The real SDK for Java sent deltas every 2 s, with one series that
rose only every 7 s. That metric was never bounded without `whole_collections`, and was bounded and right at all 45 beats with it. Busy deltas, and cumulative
metrics, were always bounded without it.

**A second review** agrees that the open case cannot be mended. Until the late part arrives, the agent has heard exactly what a sender without that series would have sent, for which it must answer.
No wait is long enough for every delay. With default settings, busy deltas stay bounded, also when their SDK starts each at its first event, and deltas that are often idle do not, as the cost says.
