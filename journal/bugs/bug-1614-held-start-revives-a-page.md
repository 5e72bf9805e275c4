# Bug 1614: a start that a proxy holds revives a page

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** Alertmanager obeys the last request to arrive.

**Fix.** Every end was first repeated at growing intervals for 15 minutes (bug 1780), so a later start stayed for a day. Coordinators now [read Alertmanager back](../reading-alertmanager-back.md), and end the page within 15 s however late its start is. Those 15 s are [an assumption](../../docs/guarantees.md#what-no-design-can-see).

**Why no sender can do more.** Take two runs that agree until a start has left. In one it arrives at once, and every coordinator then dies, so that request alone must open the page and keep it. In the other it is held until after the end. Alertmanager takes no condition and keeps no page ended ([the trial](bug-405-expired-verdicts.md)), so the same bytes open the page again. A sender can only end it again afterwards.

**Tests.** `AlertmanagerTest.aPageThatHeldStartsKeepRevivingIsEndedEachTime`, with the real Alertmanager, and `MirrorTest`.
