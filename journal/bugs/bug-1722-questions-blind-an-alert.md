# Bug 1722: graphs of other metrics blinded a standing alert

Found by an independent test of the limits.

**How it showed.** Four questions took a page over 20,000 series, and the agent gave up its largest metric, which was the alert's.

**Cause.** The store did not know which expressions were only questions.

**Fix.** It knows now. Metrics that only questions need are given up first. Questions are suspended first for memory, are evaluated last, and spend only steps that the others have no room for.

**Test.** `ReportedSeriesTest.questionsGetOnlyTheSeriesThatStandingQueriesLeave`, and its like for memory and work.

**Cost.** Questions meet the limits sooner.
