# Bug 1777: of two silent zones, one paged nobody

Found by an independent test of alerts and pages.

**How it showed.** Two zones with different gauges and equally many servers had one `LeewayZoneSilent`.

**Cause.** Alerts with equal selectors and counts were taken to have the same members.

**Fix.** Their gauges are compared too.

**Test.** `OwnAlertsTest.eachDarkZoneIsAnAlertThoughTheirGaugesHaveEquallyManyMembers`.

**Cost.** More lists of missing members are read while a zone is silent.
