# Bug 1004: a server without a label restarted the windows of every healthy server

Found by a test of queries and alerts, with real processes.

**How it showed.** `sum(rate(req_total{site="a"}[40s]))` was unavailable for 39 s after a server with no labels joined, and for as long again after it was retired. A window of an hour would have cost an hour.

**Cause.** When a saving is withdrawn, the test of the label moves into the agents' expression, with a mark for relays. An agent shared a window only among equal texts, so it began a new one.
A put of the same text with other savings did the same.

**Fix.** Before an agent looks for a selector's node, it drops the marks, and the tests that its own labels pass (`SeriesSelector.onServer`). Every series has the server's labels, so the same series are selected.
Drops are ordered before additions, and may be in another datagram, so `DroppedWindows` also keeps the windows and offsets of a dropped expression filling for five seconds.

**Test.** `window-outlasts-correction.test` among the scripts of `QueryScriptsTest`, and `ExpressionReporterTest.aWindowLastsThroughACorrectionWhoseOrdersComeApart`.
In the original script the query is now widened for one beat at the join, and is bounded throughout the retirement.

**Cost.** A deleted query's windows hold their memory for five to seven seconds more. A server that the query did not select before must still fill its window, if it has such series. So must an agent of version 5.

**Attack.** An independent test found [bug 1131](bug-1131-patterns-stall-an-agent.md). Two rates stayed known on healthy servers through the join and the retirement of one without labels.

**Test today.** `ExpressionReporterTest.aWindowLastsThroughAReplacementWhoseOrdersComeApart`.
