# Bug 1666: pages that started late behind an outage had not been traced

Found by a review of recorded runs.

**How it showed.** Pages reached Alertmanager 7 to 18 s after their conditions had last held.

**Cause.** A page that could not be delivered is sent afterwards, as [the manual](../../docs/alerting.md#delivery) says. The check looked back only 4 s from its arrival, and now goes by its `startsAt`.

**Fix.** None was needed. On real processes, Alertmanager and then the coordinator were killed around 4 s of trouble. The page came 11 s after that, dated 1.1 s into it, and ended. The first records were not judged again.

**Test.** `MirrorTest.aCoordinatorThatHasRestartedStartsAPageWhoseEndNoAlertmanagerHasTaken`.
