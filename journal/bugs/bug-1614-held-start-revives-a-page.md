# Bug 1614: a start that a proxy holds revives a page

**Partly open.** A start that a proxy delivers after its page's end brings the page back until the end is next repeated, or for a day if it was held for over 15 minutes. Have proxies give up on a request within 15 s.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** Alertmanager obeys the last request to arrive.

**Fix.** Every end is now repeated at growing intervals for at least 15 minutes (bug 1780).

**Why no sender can do more.** Take two runs that agree until a start has left. In one it arrives at once, and every coordinator then dies, so that request alone must open the page and keep it. In the other it is held until after the end. Alertmanager takes no condition and keeps no page ended ([the trial](bug-405-expired-verdicts.md)), so the same bytes open the page again. A sender can only end it again afterwards.

**Test.** `PageDeliveryTest.aLateStartRevivesNoPage`, which is expected to fail.
