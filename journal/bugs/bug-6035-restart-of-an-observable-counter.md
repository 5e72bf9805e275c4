# Bug 6035: the restart of an observable OpenTelemetry counter went unseen

Found by an independent test of the clients and connectors. A counter was at 5, its application restarted and counted 5 more, and the increase was a bounded 0.

**Cause.** Node's SDK gives a callback's first data point a start that equals its time. `Point` took that for no start, but stored it, so the second point seemed to keep its start.

**Fix.** Once a total has had a real start, a new start that equals the point's time is a restart. That holds for each later point, so a crash loop with one push from each process is refused as a start that moves.

**Cost.** A sender that gives every point its own time as its start is still read by its values alone. So a crash loop is unseen if no process has ever pushed twice to this run of the agent.

**Test.** `OtlpRestartTest.aTotalThatIsDatedFromItsFirstPointShowsARestart`.
