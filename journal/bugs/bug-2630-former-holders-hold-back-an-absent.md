# Bug 2630: a rolling maintenance held back the page of an edited `absent`

**Partly open.** An `absent` that is put or edited during a server's maintenance is unknown until that window ends if the server once had its series, even though another had them later. Apply rules outside the window, or end it.

Shown on real processes by an independent test of the fix of [bug 2531](bug-2531-edit-in-maintenance-fires-absent.md), which brought it in.

**How it showed.** Three servers lost a series, and then the rule's `for` was shortened. While the first two took turns in maintenance, it never fired, though the last holder was in service.

**Cause.** A revision that had never seen the series took any server that ever lost them for their last holder, whenever its maintenance began.

**Fix.** A server whose maintenance begins after the revision's first answer counts only if it had the series until about then.

**Why the rest stays.** Only the servers in maintenance are asked when they lost the series, so nothing shows that another had them later. To ignore old losses would page for a service that was stopped before its window, after every edit or restart.

**Tests.** `absent-edited-before-maintenance.test`. `QueryScriptsTest.aNewAbsentFiresThoughAFormerHolderIsAlreadyInMaintenance` is expected to fail.

**Cost.** If a rule is edited after its service stops and before the maintenance starts, its wait runs on and pages, as in [bug 2351](bug-2351-series-that-go-before-maintenance.md).
