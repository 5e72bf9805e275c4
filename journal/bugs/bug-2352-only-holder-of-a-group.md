# Bug 2352: a tolerance covers the only holder of a group

**Mended** by [one rule for tolerances](../one-rule-for-tolerances.md). Every group that loses its last server is listed as unknown, unless its label is in the setting `passing_labels`. Its marked test passes unmarked. What follows tells of the first fix, which guessed.

Shown on real processes by an independent test of alerts.

**How it showed.** The only database server died. `sum by (job) (req) or 0 * max by (job) (want)` was usable at 0 for its job, and an `unless` paged.

**Cause.** A group with one holder was exempt, since any alert by pod or disk would otherwise be unknown beside one dead server. Nothing tells a job's label from those.

**Fix.** Such a group may still go from the answer. But if the formula keeps it there, it has no tolerance.

An alert, or a formula that [one group can decide](bug-2343-holders-of-a-derived-group.md), is also evaluated with that group's sum at 0. If the alert would then hold, the group is unknown, though not listed. Other groups still fire and clear.

**What is left.** Three services with one server each give the same evidence as three pods. To follow those too would leave `sum by (pod) (req) == 0` unknown through every rolling deploy.

**Tests.** `tolerance-of-a-groups-only-holder.test`, `tolerance-of-an-emptied-sum.test` and `QueryScriptsTest.anAlertOnALowSumIsNotClearWithoutAGroupsOnlyHolder`. `anAlertOnALowSumIsNotClearWithoutOneOfSeveralLoneServices` is expected to fail.

**Cost.** Such an alert, an `unless` or a `min` of those sums is unknown or unusable while the server is missing, as an `absent` is. Its query asks relays once about each server that may have taken a group along.
