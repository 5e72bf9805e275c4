# Bugs 5110 and 5259: a window's page ended when a dead server's last report was lost

**Found by** independent tests of windows and of the connectors.

**Symptom.** The server at fault died, and later its relay and its coordinator restarted together. The plain alert's page stayed, and the window's ended.

**Cause.** A missing server with no last report counted as no value in a step's last-heard view.

**Mend.** A step counts the missing that have no last report. When that count rises, the step takes over what the last reports did to the step before, until the count has fallen back (`LostReports`).
A step whose reports are pending is now left out of a long rate's mean, where it counted as 0.

**A failed attempt** also carried from the steps before a rollback, when another server had been dead. Two of twelve random stories then never became clear.

**Cost.** It goes by a count, and not by names. So a page can end early if older dead servers are retired first, and is held after its server's retirement while others that lost their reports with it are missing.
Nothing is carried over an outage of more than 256 steps. Each sequence reads one more block at a start.

**Tests.** `WindowPagesTest.aDeadServersPageOutlastsTheLossOfItsLastReportUntilItIsRetired` and `WindowPagesTest.aPageEndsWithItsTroubleThoughAnInnocentServersLastReportWasLost`.
