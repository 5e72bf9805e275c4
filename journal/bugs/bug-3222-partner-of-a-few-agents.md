# Bug 3222: a page ends on an old value if a partner relay heard only a few agents

Foreseen in [the design of last reports](../last-reports.md), and shown in the simulation. It is open.

**How it showed.** A cut left one relay with three agents, and its partner with the fourth and the coordinators. The fourth rose from 50 to 99. It then died with the partner and the coordinators, and the page ended on its 50.

**Cause.** The first relay heard most of its agents throughout, so `Tenure` took it never to have been replaced. It hears just the same if the coordinators are down and that server dies, when the 50 is right.

**Options.** To distrust every value of a server that went missing while no owner was heard would hold an innocent death's page open (`LastReportsTest.ifItDiesWhileNoCoordinatorRuns`).
The catalog could record which relay was last active, at the price of a write for each takeover. A takeover without a quorum would still go unrecorded.

**Test.** `LastReportsTest.aRelaysOldValueEndsNoPageIfItsPartnerHeardOnlyThatServer`, which is expected to fail.
