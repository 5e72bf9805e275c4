# Bug 3661: another app's new sender on the same server ends a dead sender's page

**Open.** Found in the same trial as [bug 3660](bug-3660-a-deploy-ends-a-dead-senders-page.md).

**How it showed.** A pod of the app `a` died at fault, and a pod of another app began to push the same gauge on that server. The pages of `depth > 100` and `sum by (app) (depth) > 100` ended as soon as the first was forgotten.

**Cause.** On its own server, any newer series of the selector and job [succeeds a sender](../forgotten-senders.md), and StatsD has no jobs. The agent decides that with no knowledge of the page's group.

**A likely fix** is to delete that rule, and leave it to the coordinators' count, which goes by the group. It needs bug 3662 mended first, or far more pages would be held for a day.

By reading, the count itself is still misled by a deploy whose old and new pods overlap for longer than `forget_after`, and by a pod that moves from a server which is then retired. An app that grows by one pod looks just like one whose pod was replaced.

**Test.** `PagesOutlastSendersTest.aNewSenderOfAnotherGroupOnItsOwnServerSucceedsNobody` is expected to fail.
