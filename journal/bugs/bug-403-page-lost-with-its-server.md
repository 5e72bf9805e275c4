# Bug 403: a page was lost with its server

*Replaced by [pages](../pages.md).*

Found by the reviews of alerts and clients and of the limits that the documents admitted that examined bbc28c73.

**How it showed.** A server made an alert fire and then died. If Alertmanager restarted, or was down or slow at that moment, the page never came, or never came back.

**The cause.** A coordinator posted only what was firing in its latest answer, and only after it had read Alertmanager's alerts.

**The fix.** A healthy coordinator with a current answer posts each open [episode](bug-402-silence-resolves-a-page.md) that Alertmanager lacks. It confirms the catalog after its read of Alertmanager,
so it never starts a page that another has just ended. Episodes are recorded from every answer, whatever the sender is waiting for. If the read fails, what is firing or open is posted all the same.

**The tests.** `PageDeliveryTest`, `ReconcilerTest`, and `AlertmanagerTest` with a real Alertmanager that restarts.

**The cost.** One more confirmation of the catalog before such a post. A page that is sent again has no `value`, and names its servers only in `waiting_for`.
An episode that starts and ends while Alertmanager is out of reach is still not sent.

**The attack.** While Alertmanager could not be read, every send began with the same pages, and stopped when its answers expired. With thousands of pages the last were never sent.
They now take turns, which `AlertmanagerClientTest` shows. A page was also lost if its episode was too large to keep, or began at the instant of an end: see [bug 402](bug-402-silence-resolves-a-page.md).

**A second attack** found no further route, by reading the turns and the order of reads and posts.

**A third attack** took up the pages that were still not sent again.

| the page | the rule now | the test |
| --- | --- | --- |
| The catalog had no room for its episode. | Each coordinator remembers the groups that it has seen fire, in `OverflowedGroups`, and sends them again while the [overflow](bug-835-overflow-outlasts-its-incident.md) stands for them. An alert without labels needs no such memory. | `OverflowRacesTest`, `EpisodeRacesTest` |
| It had an episode, but its query had 1,000 undecided pages. | That limit is against a flood that was never sent, so a page that Alertmanager has had is exempt. | `ReconcilerTest` |

No episode says whether another coordinator has ended a page without room. So such a page is sent at once only when Alertmanager has started again, which costs a request for its status in each send while an alert has overflowed.
Otherwise it waits for 10 s. That it was not sent at all then was [bug 955](bug-955-page-without-room-ended-in-ignorance.md), which a fourth attack found.
In a run with a real Alertmanager, 2,200 pages of 22 silent servers all came back after each of two restarts, and all ended when the servers were heard.

## Why the rest cannot be mended

A page without room is lost if Alertmanager restarts and so has every coordinator that saw it fire. `OverflowRacesTest` shows that as an expected failure. Its server is silent, so its labels could then come only from the catalog.
Servers choose the labels, and can make any number of groups fire and fall silent. So for any room that the catalog has, two histories with different pages leave the same catalog, and more room only moves the limit.
To send every page that may have fired would page falsely, and to withhold a page that has no room would lose it at once. The cautious answer is given: the overflow keeps the alert unknown, and `LeewayAlertUnknown` names the missing servers.

**A review** agreed. Coordinators could keep the labels on their own disks, but that room ends too, and servers choose how much is needed. No answer is wrong meanwhile, and a page with the alert's own labels still names the silent servers.

**Test today.** `AlertmanagerTest.aPageThatIsUnknownComesBackWhenAlertmanagerHasForgottenIt` and `PageDeliveryTest.aPageWhoseServerFellSilentWhileAlertmanagerWasDownIsSentAndEnds`.
