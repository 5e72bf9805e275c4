# Bug 1280: a firing that ends while Alertmanager is being read is never sent

Found by a review of the promises that had been reworded, by reading. It is the rest of [bug 1005](bug-1005-brief-firing.md), and is open.

**How it shows.** An alert fires and clears while its notifier waits for Alertmanager's reply to a read or to an earlier post. Watchers see it fire, and Alertmanager receives nothing, although it is in reach.
The wait is a round trip or two when all is well, and up to 10 s if Alertmanager is slow. The promise excuses only one that is out of reach. The fix of 1005 had reworded that sentence, and it is restored.

**Cause.** A notifier reads Alertmanager's alerts first, and then posts what the latest answers say. It keeps no firing that has ended.

**Test.** `PageDeliveryTest.aBriefFiringReachesAnAlertmanagerThatIsSlowToBeRead`, which is expected to fail.

**No fix has been tried.** To post it as active afterwards would start a page from an answer that has been overtaken, which is [bug 405](bug-405-expired-verdicts.md).
It could be posted as ended, but that must not end a later page of the same group. New firings could also be posted before the read, which would shorten the wait and not remove it.
