# Bug 1523: a late answer left a relabelled server out of its members

Found by [a sweep of seeds](../sweeping-seeds.md), at `--seed 4100315 --series` of 149041e4.

**Cause.** The coordinator's wall clock had stepped back by 4.4 s. While it was unsure of the time, it dropped every partial as too early, with the zones' lists of undescribed runs.
Once it was sure again it answered the last beat, by lists that were half a minute old.

**Fix.** `Rounds` keeps the lists of any beat that may have come by its own clock, even if it opens no round for that yet.

**Test.** `LateListTest.aCoordinatorKeepsTheListsThatCameWhileItWasUnsureOfTheTime`. The seed had begun to pass only because other changes gave it a new run.

**Cost.** None is known.
