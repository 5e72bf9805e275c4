# Bug 3080: a page that names nobody could end with its sender

Found by a review of the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md).

**Cause.** Such a page [asks only the servers whose value was unknown](../forgotten-senders.md) while it was open. A server that reboots is silent and then warming up instead. A group that borrows series has no agents of its own to ask.

**The fix.** It now [asks restarted servers too](../forgotten-senders.md#pages-that-name-nobody), and after a missed beat every member that is pushed the metric. A group that borrows series asks its lenders, unless it is a ranking or the mean of a gauge.

At first it asked only 2,000 members, so as not to hold up the end of the page. It now goes through them all, 500 at a beat, which by arithmetic is 3.6 minutes for 60,000. A late end was chosen over a wrong one.
It does so too if it has had to drop a server from its lists of the unknown and the restarted, which was a second way to lose the page.

A coordinator in an overload misses beats all the time, so a pass must not begin again at each. It need not: a sender that is forgotten after the condition first failed was heard at that failure.
Only a beat at which the condition holds makes a new pass necessary.

Following the missing members was 8% of the evaluators' time in one profile at full size, nearly all for alerts without senders. It is now skipped while no profile may be pushed the alert's metrics, unless it has a partial mean.
The first form of that looked only every 30 s, and ended the page of a metric that had just appeared. It now looks again before a page ends. The gain has not been measured.

**Tests.** In `PagesOutlastSendersTest`, `aPageThatNamesNobodyOutlastsARebootThatItsSenderDoesNot` and `aPageThatNamesNobodyOutlastsASilenceThatNoCoordinatorSaw`.
`aPageOfAGroupThatBorrowsSeriesOutlastsItsSender` has the lenders. `aPageThatNamesNobodyOutlastsAnUnseenSilenceAmongThousandsOfSenders` has 2,001 senders.
