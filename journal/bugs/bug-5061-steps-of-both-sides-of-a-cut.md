# Bugs 5061 and 5062: the sides of a cut kept different steps

**Found by** an independent test of regions.

**Symptom.** After healing, one coordinator was bounded at 99 and the others at 50, for a window's whole length. In 5062, those outside kept one useless step that the inside had in full.

**Cause.** A keeper asked only for the steps that it lacked, so two copies never met. Even then, a merge gave the hull of two that contradict each other, which a third copy narrowed again.

**Mend.** Six seconds after a peer is in touch again, a keeper asks it for every step of its absence (`Absences`). A step whose copies contradicted each other is marked, and only widens from then on.
Comparing digests of blocks was not tried, since copies differ in their widths whenever a server is dead, and each restart would fetch a month.

**Cost.** The steps of an absence are sent once more, at the usual pace. A disputed value has one more byte. If both sides restart before they have compared, they never do.

**Tests.** `KeeperTest.theSidesOfACutCompareTheStepsThatBothMade` and `StepTest`.
