# Bug 1778: a drain paged `LeewayCoordinatorCannotDecide`

Found by an independent test of alerts and pages.

**How it showed.** While a dead server kept an alert unknown, a drain or a stall of 4 s sent the critical page at once.

**Cause.** Every overdue alert was blamed on any problem of the coordinator.

**Fix.** The problem must itself have lasted for `--alert-unknown-after`, and a drain is none.

**Test.** `OwnAlertsTest.aCoordinatorsProblemIsAnAlertOnlyOnceItHasLasted`. `MirrorTest` had expected the page at once.

**Cost.** The page can come a minute later.
