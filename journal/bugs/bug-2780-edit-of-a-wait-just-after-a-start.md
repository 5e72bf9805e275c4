# Bug 2780: a new `for` just after a coordinator's start resolved a dead server's page

Found by an independent test of the fix of [bug 2730](bug-2730-new-wait-ends-dead-servers-page.md), with real processes.

**How it showed.** A server at fault was dead, the only coordinator restarted, and a client that retried changed an alert's `for` as soon as it could. The page ended, at two restarts of three. None did if the edit came 6 s later.

**Cause.** That fix noted an alert's open rows when it reviewed an answer. A coordinator takes writes before it has its first answer.

**Fix,** since replaced by [that of 2730](bug-2730-new-wait-ends-dead-servers-page.md). `OpenRows` followed the catalog's changes instead, for every alert, whether or not this coordinator answers it.

**Test.** `PagesEndOnEvidenceTest.newWaitsEndNoPageOfADeadServerThoughTheCoordinatorsHaveYetToAnswer` failed before for two of its six moments. `newWaitsEndNoPageOfADeadServerThoughTheCoordinatorsRestart`, which was expected to fail, passes too.

**Cost.** Each coordinator keeps one more map entry for each open page.
