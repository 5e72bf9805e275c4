# Bug 1523: a late answer left a relabelled server out of its members

**Open.** In one simulated run, a late answer with no interval left a relabelled server out of its members. Rely on `members` only in an answer that has an interval.

Found by [a sweep of seeds](../sweeping-seeds.md), at `--seed 4100315 --series` of 149041e4. The cause is not known.

**Attempt.** That seed passes now (`UnmendedSeedsTest.aLateAnswerHasARelabelledServer`). But any change of the code gives a seed a new run, so this does not show that the bug is mended.
