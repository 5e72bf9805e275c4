# Bug 4161: the status went unanswered while a coordinator was behind

Found by the bench, whose client allows 3 s, in the first 20 s of 60,000 servers.

**Cause.** The status visits the coordinator's thread twice, for the survey and for the overview. Each visit queued behind the log's entries and all other requests, which get 50 ms of each turn.
With 2,000 servers of series on four crowded cores, the first visit waited up to 3.5 s and the second up to 2.7 s. The catalog's members answered within 0.8 s, and the reply waited at most 0.2 s for a thread to write it.

**Fix.** Both visits overtake that queue, so each waits for one turn at most. Checks are shared and 200 ms apart, so clients cannot starve the queue with them.
A coordinator whose single turns take seconds is still slow to answer.

**Tests.** `CoordinatorGatewayTest` and `MachineRunnerTest`.
