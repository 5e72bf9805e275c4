# Bug 3080: a page that names nobody can end with its sender

**Open.** A dead StatsD or OTLP sender's page ends if it names no server, as when it is by a label of series, and the sender died as its agent restarted, or no coordinator saw its silence. So does the page of a group by a label that only some servers have. Add a rule with `absent` of one of the sender's metrics.

Found by a review of the fix of [bug 2348](bug-2348-dead-sender-ends-its-pages.md).

**Cause.** Such a page [asks only the servers whose value was unknown](../forgotten-senders.md) while it was open. A server that reboots is silent and then warming up instead. A group that borrows series has no agents of its own to ask.

**Why it stays.** A restarted agent has lost the values, and can only reply "unknown". If every restarted server were asked, any one that had lost a sender of that metric would hold all the alert's pages for a day. The agent would have to save its senders' labels too.

**Test.** `PagesOutlastSendersTest.aPageThatNamesNobodyOutlastsARebootThatItsSenderDoesNot` is expected to fail.
