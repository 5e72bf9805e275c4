# Bug 1837: an expected server was left out if it had once enrolled without the gauge

Found by an independent test of membership and clocks, with real processes.

**How it showed.** A spare machine said goodbye, was listed for a new pool, and started there out of reach. The pool's sum was bounded without it.

**Cause.** Its entry kept the metrics of the run that had ended.

**Fix.** A withdrawn or restored entry may have any metric. It keeps its limits, its own labels and its marks.

**Test.** `UnheardServerTest.anExpectedServerMayHaveAGaugeThatItsRetiredAgentLacked`.

**Cost.** As for [bug 1831](bug-1831-unheard-server-has-no-series.md).

**Entries of earlier releases** were at first opened only when their listing changed. They are now opened as a snapshot is read (`FleetTest.aStoredEntryOfARetiredServerThatIsExpectedMayHaveAnyMetric`).
