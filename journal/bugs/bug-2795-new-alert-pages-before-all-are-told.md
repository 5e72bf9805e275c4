# Bug 2795: a new alert paged for a moment in a healthy fleet

**Open.** A tolerant alert with no `for` can page for a few seconds when it is put or edited, if it would hold without some of its servers, as `sum(req) < 100` or a `topk` may. Give such a rule a `for` of 10 s or more.

Seen once by an independent test of alerts, and traced by another, with real processes.

**How it showed.** One server had the highest series, and nothing changed. A new `topk(3, many) > 90` paged three series of another server. That happened to 1 of 180 such alerts, and at commit `0414671e9` to 1 of 280 on a low sum. If the server stalled for 0.4 s as the alerts were put, 11 of 12 paged, and 10 of 12 at that commit. The answer was true of the servers that it claimed: it had `alert_on: reported`, and one member `warming_up`.

**Cause.** If an alert is put just before a beat, some agents learn its expression before the instant and others after. The tolerance passed over the latter. One-off questions already waited for them.

**Tests.** In `PagesStartOnEvidenceTest`, `aNewRankingWaitsForAServerThatIsToldOfItLate` and `aNewSumWaitsForAServerThatIsToldOfItLate` are expected to fail.
