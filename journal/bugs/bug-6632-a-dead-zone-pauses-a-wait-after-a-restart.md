# Bug 6632: after a restart, a long dead zone keeps a healthy alert unknown

Found by an independent test of the mend of [5201](bug-5201-an-unheard-zone-restarts-a-wait.md). It is open.

**How it showed.** A tolerated zone had been down since before the wait of an alert with `for 60s` began. Both coordinators restarted during that wait, and the server at fault recovered meanwhile.
The alert was unknown for 57 s, and nothing paged. With the zone up, it was clear at once.

**Cause.** A wait pauses for a zone that was heard when its condition last held. Only `AlertDecider`'s memory says which those were, so after a restart every silent zone counts as one.

**Why it is open.** To count none would let a zone that connects late after a restart break a wait, which is 5201 again. A waiting row would have to record who was missing.

**Test.** `AggregateWaitsAcrossGapsTest.aZoneThatWasSilentThroughoutAWaitDoesNotPauseItAfterARestart`, which is expected to fail.
