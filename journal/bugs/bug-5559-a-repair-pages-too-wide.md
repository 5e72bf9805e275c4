# Bug 5559: mending an exporter opened a page that said too_wide

Found by an independent test of a new user's first week.

**How it showed.** An unknown alert paged as `value_unknown`. 15 s after the repair, a new page said `too_wide` of an exact answer that only waited out its `for`.

**Cause.** An unknown answer with no reason counts as too wide, and replaced the true cause.

**Mend.** `too_wide` replaces another cause only once the alert's `for` has had time to run.

**Test.** `OwnAlertsTest.theWaitAfterARepairOpensNoSecondAlert`.

**Cost.** An alert that really has become too wide keeps its former reason for that long.
