# Bug 1766: a page from an outage of Alertmanager was lost

Found by an independent test of alerts and pages.

**How it showed.** Behind a proxy that replied 502, or after a restart of the coordinator, Alertmanager got only the end.

**Cause.** A start counted as delivered if it had been tried, or was older than the coordinator.

**Fix.** Only a 2xx delivers a start, and an undelivered end follows only a delivered start.

**Test.** `MirrorTest.aPageWhoseStartWasNeverTakenIsStartedBeforeItIsEnded`.

**Cost.** After a restart, a page whose end was undelivered may be told twice.
