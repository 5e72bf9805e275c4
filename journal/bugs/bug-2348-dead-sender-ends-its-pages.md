# Bug 2348: a dead sender's pages end after five minutes

**Partly open.** When a program that pushes StatsD or OTLP dies, aggregates leave it out after `forget_after`, which can end their pages. The page of an alert on each series ends after a day, or when the agent restarts or gets a newer series of that alert or a new process of that job, or with its series if it tests that a StatsD counter or timer is high. A sender has no `up`, so add a rule with `absent` of one of its metrics.

Found by an independent test of alerts.

**Cause.** Neither protocol says that a sender has ended, so the agent takes a long silence for that.

**Fix.** An input says which metrics it forgets for silence. A condition on each series then keeps in doubt those of which it last held (`SilentFaults`). The doubt ends when the series is heard, when a newer series or [process](bug-2751-a-deploy-left-old-pages-open.md) may have replaced it, or after a day. The server's other series still fire and clear, and a sender that ends in good health costs nothing.

**Why the rest stays.** A sender that has died and one that was removed both send nothing. An agent does not know an aggregate's threshold, so it would have to keep every silent series unknown. That would leave a server missing from sums after each removal, and `absent` would never fire. An aggregate within one server, as in `max by (instance) (depth) > 100`, is heard while any of its series is. The agent does not keep which of them caused the fault.

**Test.** In `StatsdSeriesTest`, `aConditionThatHeldOfADeadSenderStaysInDoubtForADay`, `onlyItsReturnOrASuccessorEndsTheDoubtAboutADeadSender` and `aCounterThatHasStoppedStaysInDoubtUnlessANewerOneHasTakenItsWork`, and `OtlpRefusalsTest.aConditionThatHeldOfADeadSenderStaysInDoubtUntilThatIsBack`. `StatsdSeriesTest.aDeadSendersGaugeStaysUnknown` and `aServersMaximumStaysInDoubtWhenItsSenderDies` are expected to fail.

**Cost.** A sender that is removed while at fault, and has no successor, keeps its page for a day or until its agent restarts. On a server with a pushed input, each such condition keeps eight bytes for each series of each side that it tests, and an entry for up to 500 at fault.
