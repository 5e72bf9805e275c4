# Bug 1280: a firing that ends while Alertmanager is being read is never sent

*Replaced by [pages](../pages.md).*

Found by a review of the promises that had been reworded, by reading. It is the rest of [bug 1005](bug-1005-brief-firing.md), and is open.

**How it shows.** An alert fires and clears while its notifier waits for Alertmanager's reply to a read or to an earlier post. Watchers see it fire, and Alertmanager receives nothing, although it is in reach.
The wait is a round trip or two when all is well, and up to 10 s if Alertmanager is slow. The promise excuses only one that is out of reach. The fix of 1005 had reworded that sentence, and it is restored.

**Cause.** A notifier reads Alertmanager's alerts first, and then posts what the latest answers say. It keeps no firing that has ended.

**Test.** `PageDeliveryTest.aBriefFiringReachesAnAlertmanagerThatIsSlowToBeRead`, which is expected to fail.

## Why the rest cannot be mended

Once the firing has ended, it can be posted only as ended or as active.

- To post it as ended was tried by hand, three times, with a real Alertmanager and a `group_wait` of zero. Its receiver was told nothing. Worse, when the same group had a later page, the post resolved that page.
  Another coordinator can start such a page at any moment, and Alertmanager has no conditional write.
- To post it as active would start a page from an answer that has been overtaken, which is [bug 405](bug-405-expired-verdicts.md).

So it must be posted while it fires, and an Alertmanager that is slow to take posts has it only after it has ended. Posts that overlapped could also arrive in either order, so that an old end undid a new start.

That does not cover an Alertmanager that is slow only to be read. New firings could be posted during the read, which was not built. They would then go without what the read is for: the limits on undecided pages, and the servers that a page already names.
Either way such a firing is shorter than Alertmanager's default `group_wait` of 30 s, within which it tells no receiver of an alert that ends.

## A review of the argument

It had an independent review. **It is sound for an Alertmanager that is slow to take posts.** The test has one that is slow only to be read, and for that the file names the fix that is left to try: to post new firings during the read.

**Test today.** `PageDeliveryTest.aBriefFiringReachesAnAlertmanagerThatIsSlow`.
