# Bug 1655: some answers are not bounded again after the faults have ended

**Open.** Rarely, a quantile of series stays `too_wide`, or an answer between beats is `clock_uncertain`, with no fault left. The intervals are true. Loosen the bound if it lasts.

Found by a sweep of the simulation's seeds; see [the sweep](../sweeping-seeds.md).

**Cause.** It is not known.

**Test.** Two seeds in `UnmendedSeedsTest`, which are expected to fail.
