# Bugs 4420 to 4423: faults that the last check of version 14 found

[That check](../last-check-of-version-14.md) found them on real processes, after the last change of the product. 4420 has [been mended](bug-5001-senders-ended-pages-that-they-did-not-know.md). So have 4421 and 4423. Times are from the start of the faults.

## 4420: a returning coordinator ends another region's page

In seed 755201, k1 was cut off from 5.0 to 29.4 s, and k0 with site b from 11.0 to 34.8 s. Three pages of site b ended at 7.2 s, and the same groups paged again inside their cut at 13.3 and 17.9 s.
All three were closed at 30.2 s, and were back at 30.7 s with the same starts.

**Cause.** `Mirror.dueEnds` gives the end of every page that this coordinator has posted, even one that another has delivered, since its own start may have come later. Unlike `onRead` since [4140](bug-4140-an-old-end-ends-a-regions-page.md),
it does not ask whether Alertmanager holds a later page. The record does not show who posted the ends, but they came 0.8 s after k1's return.

**Test.** `MirrorTest.norByACoordinatorThatWasAwayWhenTheOthersDeliveredIt`.

## 4421: `keep_firing_for` counts from before an outage

In seed 755209, all of the catalog was paused from 78.3 to 101.2 s. An alert with `keep_firing_for 12s` was clear at 79.4 s and at 86.6 s, and otherwise fired until 99.2 s. Its page ended at 104.4 s, only 5.2 s after the last firing.

**Cause.** The closing of 79.4 s was written when the catalog woke, and the firings after it never were. `PageRules.next` measures the time from the row, so it had passed.

**Mend.** The store of firings had since mended that case. But an alert with a `for` can hold again without firing, which left no trace. `AlertPages` now remembers when each kept page last held, and dates its closing after that.

**Test.** `PagesWithoutRowsTest.aPageIsKeptFromItsLastFailureThoughItHeldOnlyDuringAnOutage`, whose case with a `for` failed. The audit's seed was not run again.

## 4422: a returning server is both down and up

In seed 755206 a server that had been paused for 16 s resumed 48 ms after a beat. In 755207 one that had been cut off for 18 s was reconnected 215 ms before one.
Each time a coordinator answered `leeway_source_up == 0` as bounded and firing for that server and beat, and 0.05 to 0.1 s later gave a bounded 1 for the same instant in another query. The next beat was right.

**A guess.** A relay does not wait for a server that it has given up on, so the first answers go without its report. The guarantees allow a 0 "once its relay has given up", but two bounded answers cannot both be true.

**The guess was right.** `ReturningServersTest.aServerIsNotBothDownAndUpAtOneBeat` shows it, and is expected to fail. The report comes within the beat's first 200 ms, so it is not even marked as late.

| mend | why not yet |
| --- | --- |
| Wait for dead servers as for living ones. | Every tolerant answer of a living fleet would be 200 ms older, and a later report would still race. |
| Count a late server as unknown in terms of leases. | Every server of a slow zone would be unknown, just when pages are wanted. |
| A server that a digest has called silent stays 0 at that instant. | It is the right one. The owner must keep that set apart from the late, and its partials must carry it. |

## 4423: a page names a server that it does not wait for

In seed 755206, b8 was last heard at 1,315 and was paused at 58.6 s. A page for `quantile(0.5, g) by (site) > 1100` opened for the beat of 60.2 s, and named it among the servers at fault. It ended at 64.2 s, with b8 still silent.
With b8 as it was last heard, the condition held.

The end follows [the manual's table](../../docs/alerting.md), which excuses a member that has given no value since the page opened. But the manual also says that a dead server at fault holds its page open, and the page called it one. The naming was not traced, but a ranking can be a beat older than the page, and a server that is once named stays so while it is missing.

**Mend.** A ranking names no server that the page excuses.

**Test.** `ServerRankingsTest.aServerThatThePageDoesNotWaitForIsNotNamed`. The audit's seed was not run again.
