# Bug 2049: an alert that was graphed first is still taken for a question

**Open.** An alert that is registered while its expression is still a question keeps a question's low priority on the agents. Graphs that take a server over 20,000 series can then make it `over_limit`, so that it does not fire. Register an alert before you graph its expression.

Found by an independent test of the fixes of the agent. It is what remains of 1722.

**How it showed.** `max(queue_depth)` was graphed, and then registered as an alert. Four graphs of other metrics put it over the limit, and its page never went, even after the first question had expired.

**Cause.** `ZonePlan` charges a subject to the token that first needed it, and `ExpressionOrders` never sends an expression again that an agent holds. Both must follow a change of token.

**Test.** `ZoneLimitTest.aStandingQueryThatWasFirstAQuestionIsNoLongerChargedToQuestions`, which is expected to fail. It covers the coordinator's half.
