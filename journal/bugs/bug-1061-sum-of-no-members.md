# Bug 1061: a group vanished when its query came to be read as series

Found by a test of queries and alerts, with real processes.

**How it showed.** `sum by (pool) (g) + sum by (pool) (f) > 100` fired for a pool that had only `g`. A server with series named `g` joined another pool. The group vanished from a bounded answer, and its page was resolved. Also, `sum(f{site="b"}) or sum(g)` was bounded at 0 where PromQL gives the second sum.

**Cause.** A sum of no members was 0 only while its term was of a gauge, and then it was 0 even where the query says what the lack of series means.

**Fix.** It is 0 for any term that was put as a gauge's, except on the left of a fallback, on the right of `unless`, and in `absent`.

**Test.** `sum-of-no-members.test`.

**Cost.** None.

**Attack.** An independent test let a server without the grouping label join, so that agents made the groups, and the group still vanished. Each sum and count is now given a zero for the groups that only other terms have (`sum-of-no-members-in-a-group.test`).
