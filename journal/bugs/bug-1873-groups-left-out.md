# Bug 1873: an instant query gave only some groups

Found by an independent test of the clients.

**How it showed.** It had 732 series of 990, with no warning.

**Cause.** Evicted tracks looked like groups that had ended.

**Fix.** The history notes until when each query lacks tracks. Replies warn of it, and a request for an end of all its groups fails.

**Test.** `HistoryTest.anAnswerWhoseGroupsDoNotAllFitIsNotGivenAsWhole`.

**Cost.** None.
