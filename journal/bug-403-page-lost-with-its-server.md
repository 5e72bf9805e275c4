# Bug 403: a page was lost with its server

**How it showed.** A server made an alert fire and then died. If Alertmanager restarted, or was down or slow at that moment, the page never came, or never came back.

**The cause.** A coordinator posted only what was firing in its latest answer, and only after it had read Alertmanager's alerts.

**The fix.** A healthy coordinator with a current answer posts each open [episode](bug-402-silence-resolves-a-page.md) that Alertmanager lacks. It confirms the catalog after its read of Alertmanager,
so it never starts a page that another has just ended. Episodes are recorded from every answer, whatever the sender is waiting for. If the read fails, what is firing or open is posted all the same.

**The tests.** `PageDeliveryTest`, `ReconcilerTest`, and `AlertmanagerTest` with a real Alertmanager that restarts.

**The cost.** One more confirmation of the catalog before such a post. A page that is sent again has no `value`, and names its servers only in `waiting_for`.
An episode that starts and ends while Alertmanager is out of reach is still not sent.

**The attack.** While Alertmanager could not be read, every send began with the same pages, and stopped when its answers expired. With thousands of pages the last were never sent.
They now take turns, which `AlertmanagerClientTest` shows. A page was also lost if its episode was too large to keep, or began at the instant of an end: see [bug 402](bug-402-silence-resolves-a-page.md).
A page for which the catalog has no room at all is still not sent again while it is unknown.

**A second attack** found no further route, by reading the turns and the order of reads and posts. The page without room stays open as a bug, and `EpisodeRacesTest` shows it as an expected failure: a catalog of
limited size cannot keep the labels of any number of pages. But the query's [overflow](bug-402-silence-resolves-a-page.md) now keeps its alert unknown through every restart, so `LeewayAlertUnknown` is sent in its place.
