# Bug 5358: a delayed order ended an agent's readiness

Found by an independent test of agents and relays. An order from an agent's first second arrived 11 s late, and the agent was not ready for over a second.

**Cause.** `Source` obeyed any order of its run, and turned to whichever relay had sent it.

**Fix.** It ignores an order that answers an earlier message than the last one did. Two answers to one message may still come in either order, and the next report shows the relay which was obeyed. This costs nothing.

**Test.** `SourceTest.aDelayedOrderChangesNothing`.
