# Bug 1710: after a restore, a silent server was assumed in range on the backup's word

Shown on real processes by an independent test of the operator's tools.

**Cause.** A restore brought back only the marks of the backup's time.

**Fix.** It marks every restored server as unchecked in every declared metric, until it is heard. Declaring the metrics last would do that too, but a running server could lose a former gauge meanwhile.

**Test.** `RandomBackupsTest.aRestoredSourceIsNotAssumedInRangeUntilItIsHeard`. The tests that compare a backup with its restored copy now expect these marks too.

**Cost.** A server that stays silent after a restore leaves sums without ends.
