# Bug 2220: a slow Java listener was still given expired answers

Found by an independent test of the clients.

**How it showed.** With 100 queries and 40 ms for each answer, 448 of 854 calls said `expired` on a healthy cluster, and five queries had no
usable answer in 35 s.

**Cause.** Withdrawals did not take the turns of bug 2002. So the stream, which held newer answers, was not read while they were given.

**Fix.** They take turns too. A listener that has been idle starts a new turn.

**Test.** `WatchTest.aSlowListenerOfManyQueriesIsNotToldThatRenewedAnswersHaveExpired`.

**Cost.** Once a listener has been busy for 200 ms, a withdrawal waits for 20 ms, and behind the other queries' answers.
