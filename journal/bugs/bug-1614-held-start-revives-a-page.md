# Bug 1614: a start that a proxy holds revives a page

**Partly open.** A start that a proxy delivers after its page's end brings the page back until the end is next repeated, or for a day if it was held for over 15 minutes. Have proxies give up on a request within 15 s.

Found by a review of what the manual admits.

**How it showed.** By reading.

**Cause.** Alertmanager obeys the last request to arrive.

**Fix.** Every end is now repeated at growing intervals for at least 15 minutes (bug 1780).

**Test.** `PageDeliveryTest.aLateStartRevivesNoPage`, which is expected to fail.
