# Bug 1050: an expression of a gauge and a series used the gauge's previous value

Found by a test of queries and alerts, with real processes.

**How it showed.** One page had the series `used` and the gauge `g`, always equal. With an exporter that took 55 to 80 ms, `max(used / g)` was bounded without 1 in 63 of 63 answers,
while `max(used)` and `max(g)` were equal at the same timestamps. The alert `used > g` paged 16 times.

**Cause.** Gauges are sampled as series once a second, 50 ms after the inputs' reads begin. Only expressions of gauges alone were evaluated for the instant. Any other took the last sample,
and so missed a value that was set after it. The same held for a gauge beside `time()` or beside its own window, and for one whose name an input had once had.

**Fix.** With each result of such an expression, the agent keeps `Operands`: the values of its gauges' selectors, and of the largest parts that have none. A report asks what each gauge held at its instant.
If that is not the sample, it computes the rest of the expression again from those copies, without the lock that a scrape holds.

Sampling the gauges whenever an input publishes would have mended the original case, but not a gauge that the library or another input sets later. Calling the result unknown would have left a busy gauge never bounded.

**Test.** The three tests of gauges in `ExpressionReporterTest`. The original script now finds 0 of 21 answers wrong and no page, at 55 ms and at 70 ms, and 0 of 320 with `every 200ms`.

**Cost.** Such an expression keeps three seconds of copies, which the limit on history does not count. A report waits for the second computation, so those share the allowance of
[bug 1040](bug-1040-expressions-hold-up-reports.md), a million steps, and one that does not fit is unknown in that report. A window of a gauge still ends at its last sample, so a gauge can be above its own `max_over_time`.

**Attack.** An independent test found bugs [1130](bug-1130-copies-fill-an-agent.md) and [1131](bug-1131-patterns-stall-an-agent.md). Six shapes of expression, and 70 joins with a changing gauge, were right.
