# Bug 6352: a test's relay gave its order to a run that had ended

Found when `DaemonTest.aWindowHoldsWhatTheRunBeforeReadThoughNoQueryThenNeededIt` failed once on busy cores.

**Cause.** `FakeRelay` addressed an order by the next report in its socket. After a restart that could be the last run's, so the new run was never given the expression.

**Mend.** It waits for a report that was sent after the call. With twelve copies of the test on one busy core, that wait failed in 12 of 12 before the day's mends and 6 of 12 after them, and in none with this one.

**What is left.** On so starved a core the test then fails at its last step, which assumes that a reading is seen within 2 s. No limit was changed.
