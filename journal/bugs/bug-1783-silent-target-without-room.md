# Bug 1783: with no room for pages, a dead host got no page of any kind

Found by an independent test of alerts and pages.

**How it showed.** `up == 0 or silent` stayed unknown, and there was no `LeewayAlertsWithheld`.

**Cause.** A silent target counts as down only once it has a row.

**Fix.** One that finds no room waits out its `for` in the coordinator's memory, and then opens the overflow.

**Test.** `PagesEndOnEvidenceTest.aSilentTargetThatFindsNoRoomIsPagedAsWithheld`.

**Cost.** That wait starts again after a restart. The alert's answers stay unknown until there is room.
