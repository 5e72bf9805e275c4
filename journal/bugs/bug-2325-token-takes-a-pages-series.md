# Bug 2325: four plain queries of one token blinded another's older alert

Found by an independent test of teams that share a cluster. It is [bug 1722](bug-1722-questions-blind-an-alert.md) with standing queries.

**How it showed.** An alert fired over 4,500 series. Another token summed four other metrics of that page, of 4,000 series each, and the alert was `over_limit` from then on.

**Cause.** A page that was over its limit gave up its largest metric, whoever needed it.

**Fix.** It gives up the largest metric of the token that holds most, in series or in bytes (`Scrape.Builder`). A metric that several tokens need is judged by the most modest, so nobody can endanger another's metric by asking for it too.

**Test.** `ReportedSeriesTest.theTokenThatNeedsMostSeriesLosesAMetric`.

**Cost.** One pass over the agent's expressions for each metric that is given up.
