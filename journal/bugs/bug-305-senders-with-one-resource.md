# Bug 305: two OTLP senders with one resource gave one sender's gauge

Superseded by [otlp-without-guesses](../otlp-without-guesses.md).

Found by the review of the agent that examined bbc28c73.

**How it showed.** Two workers held 500 and 10. Their sum was bounded at each in turn, and an alert on it flapped.

**Cause.** Senders were told apart only by their start times, and a gauge need have none.

**Fix.** `Arrivals` also goes by connections, except for deltas with start times, which show two senders by overlapping. After a change of connection the metric is unknown until the old one has been silent for `max_silence`.
A further change in that time is taken to show two senders. The new setting `unique_resources` promises that there are never two, and connections then do not count. One case is open, as the end of this page says.

**Test.** `OtlpSendersTest.forkedWorkersThatKeepTheirConnectionsAreToldApartByThem`, and the three tests after it.

**Cost.** Without that setting, the gauges and cumulative metrics of a sender that keeps no connection, or uses a pool in turn, are never known, and a sender that reconnects loses up to `max_silence`.
The log says what to set. A callback's total that is reset without a new start is unknown for a while.

**Attack.** Workers that inherit their start time passed for one sender, and so did any two senders of deltas. Connections now tell those
senders apart too. Deltas that overlap show two senders, and so does a total that falls without a new start. Each has a test in
`OtlpSendersTest`. A port that was used again could pass for a return to an older connection, so a connection that says that it closes is forgotten. Pairs of
the real SDK for Java with one resource, cumulative and delta, were never bounded in 45 beats. Single ones, with no instance id, were bounded at every beat.

**A second attack** showed that the open case was wider than it had to be. Workers that inherit both their id and their start time were trusted even when each kept a connection of its own, as SDKs do,
and their sum was bounded at 10 for 510. Connections now count for every sender, and for a sample that comes out of order
(`OtlpSendersTest.workersThatInheritTheirIdAndTheirStartTimeAreToldApartByConnectionsThatTheyKeep`). That costs an honest sender one collection when it changes its connection
(`aNamedSenderThatChangesItsConnectionLosesOneCollection`), and more if it uses a pool in turn, so a Collector should send by one.
Single senders of the real SDK for Java are bounded as before, and pairs never are.

**A third attack** found that a sender which goes back to an older connection is seldom known, which is [bug 836](bug-836-pool-of-connections.md).

**A fourth** took up workers that open a connection for every request. They send what one such process could, and had been trusted for its sake. Both are now unknown without `unique_resources`
(`OtlpSendersTest.workersThatInheritTheirIdAndTheirStartTimeAreNotOneSender` and `aSenderThatKeepsNoConnectionIsKnownOnlyIfResourcesAreUnique`). Workers that each sent two collections in turn were bounded at every second one,
since a change cost only one collection (`OtlpConnectionsTest.workersThatTakeTurnsAtSendingSeveralCollectionsAreNotOneSender`). The exact reference now has such senders, fails at its first seed without the fix, and found [bug 940](bug-940-dropped-senders.md).
With both fixes it passed 180 new histories of senders that mislead. Single senders of the real SDK for Java were still bounded without the setting, and pairs never.

## Why the rest cannot be mended

Two workers with one resource and one start time, whose requests a Collector or a proxy passes on by one connection, send byte for byte what one ordinary SDK with half the period sends, on the same socket.
Any answer that is cautious about them is just as cautious about every healthy sender, so no gauge of OTLP could be bounded by default. OTLP itself requires each series to have a single writer.
Their counters still show by a total that falls, or by deltas that overlap. `OtlpConnectionsTest.workersThatShareAConnectionAreNotOneSender` is expected to fail.

**A review agreed.** Uneven gaps between pushes would betray some such pairs, but not one that is evenly spaced, and an honest SDK that is told to flush makes them too. That review found [bug 945](bug-945-idle-connection-closed.md).

**Test today.** `OtlpTest.twoSendersWithOneResourceAreAmbiguous` and `OtlpConnectionsTest.workersBehindAnIntermediaryThatNamesItselfAreNotOneSender`.
