# Bug 1523: a late answer left a relabelled server out of its members

**Open.** In one simulated run, a late answer with no interval left a relabelled server out of its members. Rely on `members` only in an answer that has an interval.

Found by [a sweep of seeds](../sweeping-seeds.md), at `--seed 4100315 --series` of 149041e4. The cause is not known. It has no test of its own, and no fix has been tried.
