# Bug 1686: some checks are looser than they were

**Symptom.** The simulation, the bench and the audit took a widened answer's word that a zone was unheard, so they could miss an answer that was needlessly unusable during a fault.
Several other checks had been eased. Some published runs passed under those, and prove less. A review of the documents and the journal found it, and [changed-checks](../changed-checks.md) has each change.

**Mend.** The simulation takes the zones that a coordinator has heard from the wire (`HeardZones`, `TrueUnheardZones`). The audit takes them from the other answers on the same stream.
`ForgedAnswersTest.anAnswerMayNotBlameAZoneThatWasHeard` shows it. [The last of the eased checks](../changed-checks.md#from-the-audits-runs-after-threads-regions-and-windows) were restored with it.

**Restored earlier.** `UnlabelledServerTest` has two coordinators, values in 255 queries and a report that is too large. `RelayLearnsTest` no longer demands bug 518.
The bench fails for lag at any step. The audit gives 900 s to all parts but lossy upheavals, allows the declared range only to a claimant, and demands that bystanders lack only claimants.
Its `doubt_recovers` subtracts the least cover of 1 ms and not 15, since no client sees a cover's length. So it can also fail for a cover that stays long. [A second reading and the first runs](../audit-with-restored-checks.md) of those in the audit and the bench have an entry of their own.

The tests of 1030, the simulation's checks of late lists, attendance and clocks, the hostile zone without pins, and the audit's splitting senders are restored too.
`LatePartialsTest` has both delays, and the lossy upheavals have passed on a new seed.

**What the checks still cannot see.**

- The bench has no wire. Its judge lets a widened answer leave out a server that is not yet ready, if it names that server's zone and misses all its other members there. It counts such an answer as unusable if it has no `act_on`.
- The simulation does not judge the blame of a lone coordinator, or of an evaluator's thread.
- The bench's run of seed 44012 was never judged again.
- The audit's gap drill has not got the member with the gap to lead.
