# Bug 6101: a cut-off coordinator that was forgotten by force, or missed in a restore, answers by replaced queries

*Open.*

**Found by** a reading of the guarantees.

**How it shows.** A region is cut off and looks dead. The operator forgets its coordinator with `--force`, or founds a new catalog and restores a backup. Writes are then acknowledged, while the region stays bounded by the old queries until the cut heals.

**Cause.** A region's right to answer alone never expires. A forgetting without `--force` stays pending, and [bug 4100](bug-4100-a-forgotten-coordinator-acknowledges.md) stopped such a coordinator from acknowledging, but not from answering.

**What was considered.** A lease on that right would end a region's answers and pages in every long cut, and make each forced forgetting wait as long. For a restore, the backup could carry each zone's witnesses, and the restore
could stay pending until one of each had been told of the new catalog. Neither was built.

For `--force` no design can do better without that lease. Outside the cut, a region that is dead and one that is cut off send the same, which is nothing, and no word can reach the second. So either the write waits, as it does without `--force`,
or the region stops by its own clock in every long cut. The restore could be mended, but a backup would have to carry the witnesses.

**Test.** `PendingWritesTest.aCoordinatorThatIsForgottenByForceStopsAnsweringByAReplacedQuery`, which is expected to fail.
