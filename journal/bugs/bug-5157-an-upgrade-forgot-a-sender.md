# Bug 5157: an agent's upgrade ended a dead sender's page

Found by an independent test of the operator's tools. A sender paged and died. About 15 s after its agent was upgraded from 295e4b20d, the page was resolved.

**Cause.** That build wrote no file of senders, and the lack of one was taken to mean that there were none.

**Fix.** A state folder with a checkpoint and no `pages` file is of such a build. Each metric that the checkpoint has from no page or gauge is then awaited as a sender's is, until any input gives it.

Holding every older page of an agent that has no such file was dropped. It would hold ordinary pages for a day at each restart of an agent with no `state_dir`.

**Cost.** At that one upgrade, the page of a StatsD counter that stays idle is held too, for a day or until `leeway source forget`. An old agent that crashed left no checkpoint, and still loses the page.

**Test.** `StoredStateTest.aMetricOfARunThatRecordedNoSendersIsAwaitedUntilItIsGiven`.
