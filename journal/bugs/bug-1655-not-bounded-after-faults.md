# Bug 1655: some answers are not bounded again after the faults have ended

**Partly open.** Rarely, an answer between beats is `clock_uncertain` with no fault of a clock, if a gauge is set several times just after its instant, or just before it, on an agent with few `historySlots`. The interval is true. Use the next answer.

Found by a sweep of the simulation's seeds; see [the sweep](../sweeping-seeds.md).

**Cause.** A median stayed `too_wide` at a coordinator that heard one zone late at every beat. Meanwhile it spent its last pass of probes on the median of the others, and the replies replaced the bins that the true median needed.

In the other seed, an agent looked at 21 ms around the instant, and reported a value that was set 45 ms after it. Its clock was believed. By reading, a slot of the gauge's `History` had both values: a trial's slots last 23 or 188 ms, and the default is 3 ms. That costs width only, and is the price of a history in fixed memory.

**Fix.** A quantile is not probed for lying outside its window while missing members leave both its ends open. A slot keeps its last value apart from the others, so a reading leaves that out if it was set later. That takes no more memory. To date every value would take memory without limit.

**What failed.** Having each probe keep its plan's bins. The seed passed, but `LateQuantileTest` was still too wide at most beats.

**Tests.** `LateQuantileTest`, and two seeds in `UnmendedSeedsTest`. In `HistoryTest`, `aShortHistoryLeavesOutAValueThatWasSetLater` passes, and `aShortHistoryLeavesOutSeveralValuesThatWereSetLater` is expected to fail.

**Cost.** The `reported` interval of such a quantile may be wider, if the query does not tolerate its missing members.
