# Bug 3882: the page of a window over a quantile of servers can end because some have died

**Symptom.** With servers at 900, 900 and 100, the page of `max_over_time(quantile(0.5, cpu)[18s:9s]) > 600 tolerate 1` ends a window after one of the first two falls silent.

**Cause.** This is what is left of [bug 3881](bug-3881-death-ends-a-windows-page.md). `Operand.overLastHeard` combines a term's result with the last reports, and a quantile's result is no longer a distribution.

**Mend.** The last reports are added to the counts of the term's summary, and the quantile is taken again, as `Silence` does for a page. `QueryScriptsTest` has the case, for a gauge and for series.
The coarse bins outside a quantile's window were feared to keep healthy alerts unknown. With the lowest or the highest eight of 200 servers dead, a median and a 90th percentile stayed clear.
