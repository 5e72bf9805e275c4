# Bug 3080: a page that names nobody can end with its sender

**Partly open.** A dead sender's page ends if it is of a group by a label that only some servers have. So does one that names no server, if every coordinator missed the sender's silence and over 2,000 servers are pushed its metric.

Found by a review of the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md).

**Cause.** Such a page [asks only the servers whose value was unknown](../forgotten-senders.md) while it was open. A server that reboots is silent and then warming up instead. A group that borrows series has no agents of its own to ask.

**The fix.** It now [asks restarted servers too](../forgotten-senders.md#pages-that-name-nobody), and after a missed beat every member that is pushed the metric.

**Why the rest stays.** A group that borrows series would need the witnesses of the members that lend them, which an answer does not keep. No fix of that was tried.
Asking over 2,000 servers at each failover would hold up the end of every such page for minutes.

**Tests.** In `PagesOutlastSendersTest`, `aPageThatNamesNobodyOutlastsARebootThatItsSenderDoesNot` and `aPageThatNamesNobodyOutlastsASilenceThatNoCoordinatorSaw`.
`aPageOfAGroupThatBorrowsSeriesOutlastsItsSender` is expected to fail.
