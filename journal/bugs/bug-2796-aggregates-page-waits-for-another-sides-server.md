# Bug 2796: an aggregate's page did not end while the only server at fault on another side was missing

**Fixed.** A page ends when its own group fails with [the missing as last reported](../last-reports.md), whichever series those hold. The rest of this entry is of the time before.

Under a rule such as `max(lag) > 5 or disk > 90`, the page of the aggregate does not end while the only server at fault for `disk` is dead or its exporter is down. Write a rule for each side.

Found on real processes by an independent test of the fix of [bug 2775](bug-2775-page-stays-beside-a-failed-exporter.md). Commit `0414671e9` does the same.

**How it showed.** A database server paged for its disk, and died. Another server's lag rose and fell, and its page stayed, with `max by (pool)` too. With the exporter down instead, it was still open after two minutes, and ended when the exporter returned. It ended in time if the missing server was not at fault, or if a living one was at fault too.

**Cause.** The term of `disk > 90` has series only from servers at fault, and no tolerance covers the last server that has some. So the whole rule is evaluated over all its members, where the missing one may have any group. The fix of [bug 2681](bug-2681-other-pages-wait-for-a-blank-term.md) spares only groups that are one server's own.

**Not tried.** A fix must show that the missing server's side cannot give the aggregate's group.

**Test.** `PagesEndOnEvidenceTest.anAggregatesPageEndsThoughTheOnlyServerAtFaultOnAnotherSideIsDead` now passes.
