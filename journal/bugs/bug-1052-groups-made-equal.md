# Bug 1052: groups that `label_replace` made equal had the reason `division_by_zero`

Found by a test of clients and inputs, with real processes.

**How it showed.** `label_replace(sum by (a) (x), "a", "", "a", "1")` was unavailable, rightly, but with the reason `division_by_zero`, although nothing was divided.

**Cause.** Groups that get equal labels become one without a value, and every value that was undefined had that reason. A count also took the merged group for at most one, so its interval could lack the number of groups.

**Fix.** Where a value is undefined or open and a `label_replace` has merged groups, the reason is `ambiguous_series`. If both groups may be present, the result may also have any other groups, so a count has no upper end.
Prometheus fails such a query as a whole.

**Test.** `merged-groups.test`, among the scripts of `QueryScriptsTest`. On real processes, the first form of the fix gave the answer as a whole the false reason `too_many_groups`, which the script now checks too.

**Cost.** While groups are merged, an aggregate over the result is unknown in all its groups, and a real division by zero in the same query also has the new reason.

**An attack** on real processes tried eight forms of query, and found nothing.
