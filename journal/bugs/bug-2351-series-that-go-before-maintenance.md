# Bug 2351: an `absent` pages in a maintenance that began after its series went

**Open.** If a service stops before its server's maintenance starts, the wait of its `absent` runs on, and pages. Start the maintenance first.

Shown on real processes by an independent test of alerts.

**Cause.** `RestingHolders` suspects only the servers whose maintenance began as the series went. Counts do not say which server had them.

**Fix.** None has been tried. To suspect later windows too would let a rolling maintenance of other servers hold back a true page.

**Test.** `QueryScriptsTest.anAbsentIsUnknownInAMaintenanceThatFollowsItsSeries`, which is expected to fail.
