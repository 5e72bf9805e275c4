# Bug 101: deleting any two metrics stopped every answer

Found by the reviews of intervals and of the simulation that examined bbc28c73.

**How it showed.** After a second `leeway metric rm`, every answer was `unavailable` with the reason `zone_silent`, and restarts did not help.
Relays logged "a metric is assigned twice".

**Cause.** A deleted metric leaves a placeholder at its index, and every placeholder has the same name. `TrackedZone` numbered the metrics by
name and required the names to differ, so each relay refused each assignment.

**Fix.** `TrackedZone` numbers metrics by their index, and gives each repeated name one that no gauge can have. The catalog was never at
fault, so a cluster that has stopped in this way answers again as soon as its relays are upgraded.

**Test.** `MetricDeletionTest.twoDeletedMetricsChangeNoAnswer`.

**Cost.** None.

**Attack.** Trials with `DELETED_METRICS` delete metrics under faults, leave several gaps and reuse their indexes. They found nothing.
