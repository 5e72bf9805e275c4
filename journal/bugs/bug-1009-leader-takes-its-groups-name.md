# Bug 1009: a ranking's leader and its group had one name in Prometheus

Found by a test of the clients, with real processes.

**How it showed.** For `topk by (instance) (2, x)`, `/metrics/queries` had `leeway_query_hi{instance="s1"}` twice, as the cut-off of 1 and as the leader's 10.

**Cause.** A leader was given a `source` only if it had no labels at all.

**Fix.** It is given one whenever it has no label beyond its group's.

**Test.** `HistoryTest.aLeaderWithOnlyItsGroupsLabelsDoesNotTakeTheGroupsName`.

**Cost.** Such a leader's series gain the label `source`.

**Attack.** In 11 rankings, names collided only if a sibling series had its own label `source` with the server's id as its value.
