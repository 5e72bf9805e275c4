# Bug 2254: nobody was told that a rule's only exporter had never answered

Found by an independent test of the fix of bug 2034.

**How it showed.** `max(lag) > 5` was clear, with no `LeewayAlertUnknown` and no warning in the status.

**Cause.** It was the cost of [that fix](bug-2034-unrelated-exporter-keeps-a-page-open.md): nothing tells which metrics such an exporter
would have.

**Fix.** An answer marks the unread servers of each term that has no series without them. Once one server has been so for the alert's `for` and a minute, `LeewayAlertUnknown` names the alert and its missing servers. Each server has its own wait, so a rolling deploy raises nothing.

The verdict stays clear over those that reported, as in Prometheus. To make it unknown would bring back bug 2034, since the two cases give the same evidence.

**Tests.** `OwnAlertsTest.aClearAlertThatLongLacksOneUnreadExporterIsAnAlert` and `tolerance-of-an-unread-exporter.test`.

**Cost.** An unrelated exporter that never answers raises that one warning too, if some tolerant alert that selects its server has no series. Naming its `metrics` in the agent's config ends that.
