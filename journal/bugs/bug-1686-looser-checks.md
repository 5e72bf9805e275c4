# Bug 1686: some checks are looser than they were

**Open.** Some checks of the simulation, the bench and the audit were eased after failed runs, and not all have been restored and reviewed. Runs that passed under them prove less.

Found by a review of the documents and the journal. [changed-checks](../changed-checks.md) has what is known of it.

**Test.** It is a gap in the evidence, which no small test can show. 

**Restored.** `UnlabelledServerTest` has two coordinators, values in 255 queries and a report that is too large. `RelayLearnsTest` no longer demands bug 518.
The bench fails for lag at any step. The audit gives 900 s to all parts but lossy upheavals, allows the declared range only to a claimant, and demands that bystanders lack only claimants.
Its `doubt_recovers` subtracts the least cover of 1 ms and not 15, since no client sees a cover's length. So it can also fail for a cover that stays long. [A second reading and the first runs](../audit-with-restored-checks.md) of those in the audit and the bench have an entry of their own.

The tests of 1030, the simulation's checks of late lists, attendance and clocks, the hostile zone without pins, and the audit's splitting senders are restored too.

**Not restored.** [A second reading](../changed-checks.md#since-149041e4) has the details.

- The simulation still lets an alert with no tolerance fire over a gap, of at most one window.
- The bench's judge is restored, but its run of seed 44012 is not known to have been judged again.
- Lossy upheavals have not passed on a new seed.
- `LatePartialsTest` keeps its longer delay, [for a reason](../sweeping-seeds.md#checks-that-had-been-eased).
