# Bug 3080: a page that names nobody can end with its sender

**Partly open.** A dead StatsD or OTLP sender's page that names no server can end if every coordinator missed the sender's silence, and over 2,000 of the alert's members are pushed its metric.

Found by a review of the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md).

**Cause.** Such a page [asks only the servers whose value was unknown](../forgotten-senders.md) while it was open. A server that reboots is silent and then warming up instead. A group that borrows series has no agents of its own to ask.

**The fix.** It now [asks restarted servers too](../forgotten-senders.md#pages-that-name-nobody), and after a missed beat every member that is pushed the metric. A group that borrows series asks its lenders, unless it is a ranking or the mean of a gauge.

**Why the rest stays.** Asking over 2,000 servers at each failover would hold up the end of every such page for minutes.

**Tests.** In `PagesOutlastSendersTest`, `aPageThatNamesNobodyOutlastsARebootThatItsSenderDoesNot` and `aPageThatNamesNobodyOutlastsASilenceThatNoCoordinatorSaw`.
`aPageOfAGroupThatBorrowsSeriesOutlastsItsSender` has the lenders. `aPageThatNamesNobodyOutlastsAnUnseenSilenceAmongThousandsOfSenders` is expected to fail.
