# Bug 1620: a long `for` can fire across beats at which its condition failed

**Partly open.** An alert on an aggregate with a `for` of over 10 s can fire although its condition failed during a stall or a silence. So can one on each series whose agent is outdated or has restarted since. Such an answer has `alert_on: reported`, so a program that needs every beat should act only on `all`.

Found by a review of what the manual admits.

**How it showed.** In recorded runs, a `for` of over 10 s fired across a dip during a stall.

**Cause.** A beat without evidence pauses the wait. Only the agents saw it, and they were not asked for it later.

**Fix.** An agent remembers when each condition that it judges last failed. An alert on each series asks for that after a gap, and is unknown until it is told. [The design](../gaps-in-a-wait.md) says why that does not reach aggregates.

**Test.** `PagesStartOnEvidenceTest.anAlertDoesNotFireAcrossADipThatOnlyItsAgentSaw` and `WaitsAcrossGapsTest`. `PagesStartOnEvidenceTest.anAggregateDoesNotFireAcrossADipThatOnlyItsAgentSaw` is expected to fail.

**Cost.** After a gap, one round trip to the agent for each waiting series and coordinator. An agent keeps one entry for each series at fault.
