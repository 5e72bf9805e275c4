# Bug 2321: one token's admitted queries kept another's trivial new alert unknown

Found by an independent test of teams that share a cluster. The fix of [bug 1642](bug-1642-token-crowds-out-others.md) had missed it.

**How it showed.** One token had 1,200 sums over 4,900 series. Another's new `max(disk_full) > 0`, of one series, was `over_limit` for minutes.

**Cause.** A new expression gets only the steps above half the limit, and the first token's working expressions kept the steps below that.

**Fix.** The tokens that have lately done work are sure of equal parts of a fifth of the steps (`AssuredSteps`). All of a token's work counts against its part, so a busy token gains next to nothing. Questions have no part.

**Test.** `ReportedSeriesTest.aTokenThatTakesAllTheWorkLeavesAnothersNewExpressionItsValue`.

**Cost.** An agent at its limit may do a fifth more work. Beyond its part, a token's new expressions still yield to older ones.
