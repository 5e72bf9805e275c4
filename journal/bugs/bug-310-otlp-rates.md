# Bug 310: three OTLP rates were wrong

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by the review of the agent that examined bbc28c73.

**How it showed.** A cumulative exponential histogram with no known start gave 13,944 for 500. Deltas every 8 s, beside a gauge every second, gave 80 or 120 for
100. The first collection of deltas whose second request was 3 s late gave 167 for 200.

**Cause.** Any change of the start time was taken for a restart. Any request of a resource was taken for a collection of all its deltas. A delta that is left
out is taken to be zero.

**Fix.** A histogram has restarted only if it starts after its last data point and before its own time. A request counts as a metric's collection only if that
is about due and the request has a metric which came with it before (`Cadence`). A delta that is left out is awaited, as any series is. Until a late request
arrives, the agent has heard exactly what it would from a sender whose other series were idle, so it cannot know, and asks for a setting: `whole_collections`
promises that no collection is split. Totals are unknown for `max_silence` after a collection that lacked a delta, even if later ones are whole. Once a part has come late, no delta of that metric is taken for zero for
`forget_after`, however long it has been idle. One case is open, as the end of this page says.

**Test.** `OtlpSendersTest.aHistogramWhoseStartIsNotKnownAddsOnlyWhatIsNew` and `thePushesOfAnotherPipelineAreNotDeltasOfZero`. Then
`deltasThatAreStillOnTheirWayAreNotZeros` and `aDeltaMayStillComeAfterTheNextCollection`. Last, `OtlpDeltasTest.anIdleDeltaIsNotZeroWhileItsSenderHasLatelyBeenLate`.

**Cost.** An idle delta is unknown, and not zero, once its sender has made a collection far sooner than usual, until it is sent again. Without
`whole_collections`, a metric of deltas is unknown while any of its series has lately been idle. For `forget_after` after a late part, it is unknown while any is idle.

**Attack.** The exact reference now requires every delta that is sent to count, however late. The real SDK for Java sent deltas every 2 s, with one series that
rose only every 7 s. That metric was never bounded without `whole_collections`, and was bounded and right at all 45 beats with it. Busy deltas, and cumulative
metrics, were always bounded without it.

**A second review** agrees that the open case cannot be mended. Until the late part arrives, the agent has heard exactly what a sender without that series would have sent, for which it must answer.
No wait is long enough for every delay. With default settings, busy deltas stay bounded, also when their SDK starts each at its first event, and deltas that are often idle do not, as the cost says.

## Why the rest cannot be mended

A late part may have a series that the agent has never heard of, or a long idle delta of a sender that has not been late before. OTLP marks no end of a collection, and gives no count of its parts.
So until that part arrives, the agent has heard byte for byte what a healthy sender without that series sends, at every collection. There are three ways to be cautious, and none leaves such a sender bounded and right:

- To widen for a series that may exist opens an end of every sum, since it may have any value.
- To hold each collection back for some time gives old values as current ones, and is still wrong for a part that is later yet.
- To be unknown unless `whole_collections` is set makes all of OTLP unknown by default, and for good behind any Collector that makes batches.

`OtlpSendersTest.aNewSeriesThatIsStillOnItsWayIsNotLeftOut` is expected to fail.

**A further review agreed.** No field of a request says that another belongs with it, so the two histories are the same until the late part has come.

**Test today.** `OtlpSendersTest.aSplitWithOnlyNewSeriesInItsSecondPartIsRefusedAsSoonAsThatArrives`. Deltas are [now refused](../otlp-without-guesses.md): `OtlpRefusalsTest.deltasAreNeverKnownEvenWhileTheyAreIdleAndSpoilNoOtherMetric`.
