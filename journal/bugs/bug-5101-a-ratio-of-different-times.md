# Bugs 5101, 5253 and 5302: a ratio divided the means of different times

**Found by** three independent tests, of windows, of the connectors and of paging.

**Symptom.** After an edit of the numerator, or in a new rule with an older rule's divisor, a steady 2% was bounded at 5.1% and paged, and a steady 10% was clear.

**Cause.** Each side left out its own early steps and its own gaps. The tests had constant series, whose mean is the same over any instants.

**Mend.** `Subqueries` names the partners of each window in a division or a subtraction, and a block leaves out each step that a partner lacks. [The design](../shares-and-eras.md) has the options.

- **5111 and 5256.** A ratio of two recorded rates was blind for its window, since shares were looked for before names were written out. They are now looked for afterwards.
- **6251,** found by reading for this mend. A step's last-heard value was the hull with its reported one, so beside one dead server of six, `1 - good / all` could be anything within a sixth, and was never clear. It is now the value itself. A clear needs both views anyway.
  The random stories then showed the same in four of twelve seeds, where a server had died before the numerator was put, so that only the divisor had its last report. A side that has more last reports of the same members than its partner now goes by none.

**Cost.** A block keeps 2 kB more. A divisor is folded once for each of its numerators, though closed blocks share their folds.

Steps were at first compared whole, which was [bug 6253](bug-6253-a-groups-uneven-step.md).

**Tests.** `WindowEditsTest`, `WindowStoriesTest`, `KeeperTest.theSidesOfAShareHaveTheSameStepsAtEveryMoment`, and `WindowPagesTest.aShareOfGoodRequestsIsClearBesideADeadServer`.
