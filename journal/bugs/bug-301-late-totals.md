# Bug 301: a total that appeared late counted as one step's rise

Found by the review of the agent that examined bbc28c73.

**How it showed.** An OTLP callback found a disk that had read 1e9 bytes, and a true rate of 200 was bounded at 100 million for a window. A total sent as a
StatsD gauge, and a Micrometer function whose first sample was discarded, did the same.

**Cause.** Whole feeds were taken to start their counters at zero. The exceptions were kept for a whole scrape, and were lost with it.

**Fix.** Doubt is now kept for each metric, and needs no memory: every value that an input is told, and does not count itself, may be an old total
(`Scrape.Builder.addReading`). That covers StatsD gauges, labelled gauges, Micrometer's functions and `agent.sample`. No OTLP sum is surely new, whether
cumulative or delta, because SDKs date a callback's total from the process's start, from the collection before, or from the callback itself. A cumulative
histogram is new only if it started after the collection before.

**Test.** `OtlpSendersTest.aTotalThatACallbackFindsLateIsNotOneStepsRise`, `StatsdSeriesTest.aTotalThatIsSentAsAGaugeMayBeOldWhenItAppears` and
`MeterSeriesTest`.

**Cost.** An OTLP counter that really is new widens its rate by its first value, for one window. `Scrape` and `FeedConfig` have other components.

**Attack.** The OpenTelemetry SDK for Java 1.66 sent a callback's total of 1e9 that was found late, then lost for 18 s, and then found again, both as cumulative
and as deltas. A review had seen that a total which is found again, or whose sender restarts, is sent whole as one delta. In a test that was bounded at 200,000
for 100. Now a delta that follows a gap, and is no less than all before it, starts the windows again
(`OtlpSendersTest.aTotalThatACallbackFindsAgainIsNotOneStepsDelta`). With that, no answer about the real SDK was wrong. The exact reference now has late totals
from OTLP and StatsD.
It passed 460 such histories, and failed within seven when any of five fixes of bugs 301, 305, 310 and 311 was taken out. The audit's five checks of inputs passed.

**A second attack** lost and found a total twice. The first whole total had been added to the deltas, so the second was less than their sum, and a true rate of 100 was bounded at 202,000.
A delta after a gap is now compared with those since the last that may have been a whole total (`OtlpDeltasTest.aTotalIsNotOneStepsDeltaHoweverOftenItIsFoundAgain`).
At first a delta that equalled the one before was excused, for the sake of rare events. But an idle total that is sent in only one collection each time that it is found gives just such deltas, and 0 was bounded at 200,000.
The excuse is gone (`anIdleTotalThatIsSentOnceAfterEachRestartIsNoRise`). A sender without start times showed no gap when it restarted, so there a new connection now counts as one
(`aSenderWithoutStartTimesMayHaveRestartedIfItsConnectionIsNew`).

With the real SDK, one series of rare events then kept its whole metric unknown, since each event started the windows again. So such a delta now widens a rise by its own size instead (`Scrape.Builder.doubtLastRise`),
and only other functions start again (`aRareEventWidensTheRateOfABusyCounterOnlyByItself` and `aDeltaThatMayBeAWholeTotalStartsOtherWindowsAgain`).

The real SDK's busy counter with a rare series was then bounded at every beat again, and no answer about it was wrong.

**That costs** a series whose deltas all follow gaps and never fall, as those of rare single events do. The lower end of its own rate is zero, until a delta is less than the last or follows no gap.

The review also read the replacement of the exact reference. Its old seeds draw what they drew, and keep their limits. Their reliable sender now promises whole collections, and the new histories do not.
The old seeds also passed, with their limits, when that promise was taken away.

**A third attack,** by reading, found nothing new. Every delta that the first rule took for a whole total is still taken for one. Honest deltas cannot be in doubt for good unless each follows a gap and is no less than the last,
since the sum that they are compared with only grows once one has passed.

**Test today.** `OtlpSendersTest.aTotalThatACallbackFindsLateIsNotOneStepsRise`. Deltas are [now refused](../otlp-without-guesses.md): `OtlpRefusalsTest.deltasAreNeverKnownEvenWhileTheyAreIdleAndSpoilNoOtherMetric`.
