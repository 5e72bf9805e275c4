# Bug 5555: Leeway's own ranking raised LeewayQueriesNotUsable

Found by an independent test of a new user's first week.

**How it showed.** With one dead server, every incident of a tolerant alert on a sum raised that rule too.

**Cause.** The ranking that names an alert's servers has no tolerance, and counted as a query with no answer to act on.

**Mend.** Such a ranking counts as usable. To give it its alert's tolerance would have left the same page for an alert that fires over all members.

**Test.** `AnswerCountsTest`.

**Cost.** None.
