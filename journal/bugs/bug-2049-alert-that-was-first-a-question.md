# Bug 2049: an alert that was graphed first was still taken for a question

Found by an independent test of the fixes of the agent. It is what remained of 1722.

**How it showed.** `max(queue_depth)` was graphed, and then registered as an alert. Four graphs of other metrics put it over the limit, and its page never went, even after the first question had expired.

**Cause.** Each tier kept the token that came first: `ZonePlan` for a subject, `Columns` for an expression that several subjects share, and the agent because no relay sent an expression twice.

**Fix.** A plan promotes a subject once a standing query shares it. In `Columns` any token goes before that of questions. A report names the expressions that its agent takes for questions, and the relay orders again those that are not. So a lost order or a failover only delays it.

**Not chosen.** To drop the expression and add it again needs no new field, but leaves the alert without a reading meanwhile, and a relay that takes over would not know that it was due.

**Test.** `QuestionLifeTest.anAlertThatWasGraphedFirstIsNoQuestionToItsAgents` and `ZoneLimitTest.aStandingQueryThatWasFirstAQuestionIsNoLongerChargedToQuestions`.

**Cost.** Eight bytes in a report for each question that its server holds. It needs agents of version 11. A question keeps the rank of a standing query that is deleted before it.
