# Bug 3222: a page ends on an old value if a partner relay heard only a few agents

Foreseen in [the design of last reports](../last-reports.md), and shown in the simulation.

**How it showed.** A cut left one relay with three agents, and its partner with the fourth and the coordinators. The fourth rose from 50 to 99. It then died with the partner and the coordinators, and the page ended on its 50.

**Cause.** The first relay heard most of its agents throughout, so `Tenure` took it never to have been replaced. It hears just the same if the coordinators are down and that server dies, when the 50 is right.

**Options.** To distrust every value of a server that went missing while no owner was heard would hold an innocent death's page open (`LastReportsTest.ifItDiesWhileNoCoordinatorRuns`).
The catalog could record which relay was last active, at the price of a write for each takeover. A takeover without a quorum would still go unrecorded.

**Fix.** The relay cannot tell the two cases apart, but its partner can. Each relay's status says since when it has stood by. A relay that has gone a lease without an owner withholds its old values,
until the next owner says that every partner has stood by for all that time (`PartnersIdle`). A partner that is down or has restarted cannot vouch, so the values stay withheld, and the server goes by its profile.
An owner that returns to the same relay vouches by itself.

**Failed attempt.** The partners were first taken from the catalog alone. The test still failed, since only a coordinator's host records them, on a timer. A relay now also remembers the partners that its last owner named.

**Cost.** One small frame for each session, and one when a partner comes or goes. If the coordinators are down for over a lease while the standby is down or restarts, a dead server holds a page until it is retired.
A partner that neither the catalog nor the last owner knew still goes unnoticed, if it reached under half of the agents.

**Test.** `LastReportsTest.aRelaysOldValueEndsNoPageIfItsPartnerHeardOnlyThatServer`, with a partner that dies, restarts or lives.
