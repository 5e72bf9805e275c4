# Bug 3661: another app's new sender on the same server ended a dead sender's page

Found in the same trial as [bug 3660](bug-3660-a-deploy-ends-a-dead-senders-page.md).

**How it showed.** A pod of the app `a` died at fault, and a pod of another app began to push the same gauge on that server. The pages of `depth > 100` and `sum by (app) (depth) > 100` ended as soon as the first was forgotten.

**Cause.** On its own server, any newer series of the selector and job [succeeded a sender](../forgotten-senders.md), and StatsD has no jobs.

**The fix.** A successor must be of the page's group, here as in the coordinators' count. A leaf is shared by many expressions, so it keeps the series, and each expression leaves out those that have a successor by the labels that it keeps.

**The option not built.** The agent's rule could be deleted, and the count left to decide. But the commonest replacement is on the same server, and would then wait for a poll of the whole job, and fail whenever the job had shrunk meanwhile.

**Cost.** The page of a rule on each series now stays open if the successor differs in a label such as `version`, unless that is one of the `passing_labels`. An agent cannot tell such a label from `app`.

**What no design can see.** A healthy pod of the group can still pass for the successor. In each row, every agent receives the same datagrams in both truths, apart from names that mean nothing to it.

| the page should end | the page should stay |
| --- | --- |
| The dead pod is replaced on its server, and the group gives up a pod elsewhere. | A healthy pod moves to that server. |
| The dead pod is replaced, and a server with a healthy pod is retired as the fleet shrinks. | That pod moves from the retired server. |
| The dead pod is replaced. | A healthy pod's replacement has started, and the old one has yet to stop. |

To keep the page in all of these is to keep every moved pod's page for a day, which was [bug 3241](bug-3241-moved-sender-holds-its-pages.md). A scheduler that moves pods also replaces dead ones, so the left column is taken. The [guarantees](../../docs/guarantees.md#what-no-design-can-see) say so.

**Tests.** In `PagesOutlastSendersTest`, `aNewSenderOfAnotherGroupOnItsOwnServerSucceedsNobody` and `onItsOwnServerOnlyANewPodOfItsGroupSucceedsAPod`.
