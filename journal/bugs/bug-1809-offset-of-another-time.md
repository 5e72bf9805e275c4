# Bug 1809: a long offset gave the result of another time

Found by an independent test of the agent's inputs.

**How it showed.** `x offset 30m` was bounded with the value of up to 14 s earlier or later, and a short window under it missed spikes.

**Cause.** `Delay` kept one result in each 64th of the offset, and gave the nearest as exact.

**Fix.** Each row holds the hull of a stretch of results. A gap ends a stretch, so an offset is unknown just while it falls in one. Few series get up to 512 stretches. A first attempt made a series unknown in any stretch in which it came or went, which would have opened a fleet's sum for 23 minutes at each new series. `Presence` dates those changes instead.

**Test.** `WindowEndsTest`.

**Cost.** An offset is as wide as its series moved in a stretch. For a clock and `offset 30m` that is 4 s with one series, and 29 s with a hundred. `offset 5m` of one or two series is exact. Such a leaf takes up to eight times the memory. An offset that an earlier build saved fills again from the recording.
