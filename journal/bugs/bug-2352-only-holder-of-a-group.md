# Bug 2352: a tolerance covers the only holder of a group

**Partly open.** A group of series that only one server has goes when that server is missing, so a tolerant `sum by (job) (req) < 50` is clear. Page on `up == 0` too, or select that job in a rule of its own.

Shown on real processes by an independent test of alerts.

**How it showed.** The only database server died. `sum by (job) (req) or 0 * max by (job) (want)` was usable at 0 for its job, and an `unless` paged.

**Cause.** A group with one holder was exempt, since any alert by pod or disk would otherwise be unknown beside one dead server. Nothing tells a job's label from those.

**Fix.** Such a group may still go from the answer. But if the formula keeps it there, it has no tolerance.

**Tests.** `tolerance-of-a-groups-only-holder.test`. `QueryScriptsTest.anAlertOnALowSumIsNotClearWithoutAGroupsOnlyHolder` is expected to fail.

**Cost.** Such an `unless` is unknown while the server is missing, as an `absent` is.
