# Bug 609: the simulation had been narrowed, and never went where several bugs were

Found by the review of the simulation that examined bbc28c73.

**How it showed.** No seed failed although bugs 101, 105, 206 and 210 were there. A review that made the trials harsher found them all.

**Cause.** The trials deleted no metric, never stopped both clocks of a host, and had series that changed at every page. They put a coordinator's
clock right before it started, and a lone one's after 29 s. The checks let the two sums of a ratio lack different members.

**Fix.** `./leeway simulate --hardship NAME` adds any of the 17 in `Hardship` to a seed. Without one a seed keeps its faults.
The check of `reported` is strict again, as the entry of bug 206 tells.

A coordinator that is alone with a wrong clock gives wrong answers, which no design can mend. So `WRONG_CLOCKS` starts one in that state and does not check
its own answers. It checks every other coordinator's, and that the cluster recovers once the clock is right and that coordinator has restarted.
The usual trials still put a lone coordinator's stepped clock right within its probation, so that they can check its answers too.

**Tests.** `HardshipTest` runs a few seeds of each hardship.

**What it found.** [Bug 720](bug-720-lapse-by-a-wrong-clock.md), [bug 721](bug-721-agent-remembers-a-wrong-time.md), [bug 722](bug-722-notice-of-the-future.md), and a timestamp in the future that the
fix of [105](bug-105-clock-ahead-freezes-roster.md) gave. Three checks were wrong in cases that they had never met:

- A missing member whose limit is below its metric's minimum was given a range that ended before it began.
- A member that had been outside an earlier declaration of its metric was not allowed an open end.
- A query that was dated anew was recorded with its corrected schema, and not with the one that it was put with.

**Not kept.** The review's trials with impossible bounds or extreme values, which cannot recover by construction, and its second model of keyed series.
`DRIFTING_SERIES` has the usual series drift instead, under the usual checks.

**Cost.** About a minute of CI.
