# Bug 2228: a selection of a query with `every` went back between coordinators

Found by an independent test of the API.

**How it showed.** Twice, by up to 0.9 s, while one coordinator was cut from the catalog.

**Cause.** The fix of bug 2100 waited for beats, and not for the instants between them.

**Fix.** A selection also waits until each query with `every` has been answered for its last instant, or its answer has expired. The first attempt left out the queries that lack members, on the guess that only beats answer those. The simulation showed that guess wrong.

**Test.** `ReadOrderTest.aSelectionOfAnswersWaitsForAnInstantBetweenBeats` and `AwaitedInstantsTest`.

**Cost.** Where any query has `every`, a selection may wait for up to two of its instants. Each wait is given up after about 2 s. While a zone of such a query was dead, another token's selections of a healthy query took up to 3.4 s, against 0.5 s before.
