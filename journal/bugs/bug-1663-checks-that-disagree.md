# Bug 1663: two answers disagree with the checks of the simulation

**Open.** A widened formula may allow for a duplicated server in only one of its aggregates, and a ratio may leave out a group that has no divisor. Act only on answers that have `act_on`.

Found by a sweep of the simulation's seeds; see [the sweep](../sweeping-seeds.md).

**Cause.** The traces suggest that both checks are wrong, but no change has confirmed that.

**Test.** Two seeds in `UnmendedSeedsTest`, which are expected to fail.
