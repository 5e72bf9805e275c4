# Bug 2795: a new alert paged for a moment in a healthy fleet

Seen once by an independent test of alerts, and traced by another, with real processes.

**How it showed.** One server had the highest series, and nothing changed. A new `topk(3, many) > 90` paged three series of another server. That happened to 1 of 180 such alerts, and at commit `0414671e9` to 1 of 280 on a low sum. If the server stalled for 0.4 s as the alerts were put, 11 of 12 paged, and 10 of 12 at that commit. The answer was true of the servers that it claimed: it had `alert_on: reported`, and one member `warming_up`.

**Cause.** If an alert is put just before a beat, some agents learn its expression before the instant and others after. The tolerance passed over the latter. One-off questions already waited for them.

**Fix.** For 4 s after an alert is put, a group is unknown if it fires only over those that reported while a member is warming up.

**Tests.** In `PagesStartOnEvidenceTest`, `aNewRankingWaitsForAServerThatIsToldOfItLate` and `aNewSumWaitsForAServerThatIsToldOfItLate` failed before. On real processes, with the stall, none of 12 alerts paged wrongly.

**Cost.** Such a group's first page comes up to three beats later. A server that takes longer to learn of the alert is passed over as before.

**The rest.** On saturated cores servers took 5 to 9 s to learn of an alert, and the 4 s had passed. A longer fixed time would delay every new alert's first page in a living fleet, where some server is always warming up. So the first firing now awaits just the members that are warming up then, each until it gives a value, and for 30 s at most (`FirstFirings`). The time counts from the alert's first verdict and not from its put, since long windows fill in the order in which servers were told. `aNewSumWaitsForAServerThatIsToldOfItManyBeatsLate` shows it.
On real processes, with a relay's datagrams to one agent dropped for 9 s, commit `295e4b20d` paged and this code did not (one run each).
