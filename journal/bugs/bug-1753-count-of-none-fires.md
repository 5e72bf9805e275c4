# Bug 1753: a count of none fired an alert that was multiplied by it

Found by an independent test of values and verdicts.

**How it showed.** `(max by (site) (temp) > 80) * on (site) group_left count by (site) (errors > 0)` fired, with the value 0, for a site without errors.

**Cause.** `ZeroCounts` dropped only the zeros under a comparison, although arithmetic on a condition also decides which groups are left.

**Fix.** It drops those on the right of such arithmetic too.

**Test.** `groups-that-do-not-exist.test`.

**Cost.** None.
