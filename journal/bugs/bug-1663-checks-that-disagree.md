# Bug 1663: two answers disagree with the checks of the simulation

Found by a sweep of the simulation's seeds; see [the sweep](../sweeping-seeds.md).

**How it showed.** An alert on a ratio of gauges left out a group whose divisor had no members, and took it for clear. Other such groups were listed as unknown. The sweep's other seed, with a dead twin, passes.

**Cause.** The first guess was that the check was wrong, and it was not. The group's server lacked a label, so its agent made the group. Its numerator was 0, and an alert lists no group of series that is NaN.

**Fix.** A group of gauges whose divisor has no members is listed without a value, whoever makes the group.

**Failed attempt.** Listing it as clear gave an interval to a group that has no value.

**Tests.** `ratio-without-a-divisor.test` and `UnmendedSeedsTest.aRatioListsEveryGroup`.

**Cost.** Such a group is unknown where it was clear.
