# Bug 2724: an alert was clear over a failing server of its second aggregate

Shown on real processes by an independent test of the fixes of bugs [2345](bug-2345-flapping-exporter-is-passed-over.md) and [2503](bug-2503-tolerance-passes-over-an-excused-server.md).

**How it showed.** A database server's exporter kept failing while its errors rose. A tolerant `max(web's errors) > 5 or max(db's errors) > 5` stayed clear, and was unknown if its sides were swapped.
`disk > scalar(avg(temp))` stayed clear over an exporter that stayed down. And `... or min(leeway_source_up) < 1` was clear for a beat over a paused server.

**Cause.** `Unjudged` followed only an alert's first term, and took only a ranking for an alert on each series.

**Fix.** It follows each term that the formula reads. A term that gives whole series to a result of whole series counts as an alert on each.

**Tests.** `tolerance-of-a-failed-exporter-in-any-term.test` and `PagesStartOnEvidenceTest.anExcusedServerIsNotTakenToLiveByAnAlertsSecondAggregate`.

**Cost.** Those alerts are unknown where the same parts alone were.
