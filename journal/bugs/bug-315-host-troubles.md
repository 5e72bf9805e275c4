# Bug 315: the library never recovered from a passing fault in its host

Found by the review of the agent that examined bbc28c73.

**How it showed.** A heap that was full for 3 s ended the agent's threads, while it said that it was connected. A stack overflow inside `Gauge.set` left the
gauge unknown for good. Labelled gauges that had been removed still filled their metric's limit.

**Cause.** The loops caught only what they expected, `History` did not release its lock, and `remove` freed nothing.

**Fix.** Every thread runs in `Repeater`, which survives any throwable. After one, the loop remakes its timers and dictionaries, and is not connected until a
turn succeeds. An evaluation that failed discards every window. A write that fails leaves its gauge unknown and unlocked. A labelled gauge gives up its place
when it is removed, and finds one again when it is set.

**Test.** `HostTroubleTest`, `OutageTest.anEvaluationThatFailsHalfWayLeavesNothingBehind` and
`InstrumentsTest.aGaugeThatIsRemovedFreesItsPlaceAndCanBeSetAgain`.

**Cost.** The first `set` of a labelled gauge, and `remove`, take a lock.

**Attack.** A later change of tests had undone the fix of `History` by mistake, so that its test failed. It is restored. A real program then recovered from a
full heap and from a stack overflow.
