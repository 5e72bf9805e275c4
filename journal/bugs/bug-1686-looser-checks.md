# Bug 1686: some checks are looser than they were

**Partly open.** The simulation, the bench and the audit take a widened answer's word that a zone was unheard, so they can miss an answer that is needlessly unusable during a fault. Some published runs passed under checks that were looser still, and prove less.

Found by a review of the documents and the journal. [changed-checks](../changed-checks.md) has what is known of it.

**Test.** `ForgedAnswersTest.anAnswerMayNotBlameAZoneThatWasHeard` is expected to fail.

**Restored.** `UnlabelledServerTest` has two coordinators, values in 255 queries and a report that is too large. `RelayLearnsTest` no longer demands bug 518.
The bench fails for lag at any step. The audit gives 900 s to all parts but lossy upheavals, allows the declared range only to a claimant, and demands that bystanders lack only claimants.
Its `doubt_recovers` subtracts the least cover of 1 ms and not 15, since no client sees a cover's length. So it can also fail for a cover that stays long. [A second reading and the first runs](../audit-with-restored-checks.md) of those in the audit and the bench have an entry of their own.

The tests of 1030, the simulation's checks of late lists, attendance and clocks, the hostile zone without pins, and the audit's splitting senders are restored too.

The simulation no longer lets the wait of an aggregate of gauges leave out a failure that its agents can recall. `LatePartialsTest` has both delays, and the lossy upheavals have passed on a new seed.

**Not restored.** [A second reading](../changed-checks.md#a-reading-of-what-was-left) has the details.

- The wait of a formula or of series may still leave out one window of gaps.
- No check knows for itself which zones a coordinator has heard.
- The bench's judge is restored, but its run of seed 44012 is not known to have been judged again.
- Over lossy links, the audit's gap drill has not got the member with the gap to lead.
