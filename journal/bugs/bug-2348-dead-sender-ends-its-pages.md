# Bug 2348: a dead sender's pages end after five minutes

Found by an independent test of alerts.

**Cause.** Neither protocol says that a sender has ended, so the agent takes a long silence for that.

**First fix.** An input says which metrics it forgets for silence. A condition on each series then keeps in doubt those of which it last held (`SilentFaults`). The doubt ends when the series is heard, when a newer series or [process](bug-2751-a-deploy-left-old-pages-open.md) may have replaced it, or after a day. The server's other series still fire and clear, and a sender that ends in good health costs nothing.

That left out aggregates, whose thresholds no agent knows, and it ended with the agent.

**Fix.** An agent keeps the last values of the series that it forgets, and [evaluates the expression again with them](../forgotten-senders.md). A coordinator asks for that before it ends a page.

**Test.** `PagesOutlastSendersTest`. In `StatsdSeriesTest`, `aConditionThatHeldOfADeadSenderStaysInDoubtForADay`, `onlyItsReturnOrASuccessorEndsTheDoubtAboutADeadSender`, `aServersMaximumStaysInDoubtWhenItsSenderDies` and `aDeadSendersGaugeIsToldOfForADay`.

**Cost.** A sender that is removed or moved while at fault keeps its page for a day, or until `leeway source forget`.
