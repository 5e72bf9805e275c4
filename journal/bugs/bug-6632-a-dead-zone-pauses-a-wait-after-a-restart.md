# Bug 6632: after a restart, a long dead zone keeps a healthy alert unknown

Found by an independent test of the mend of [5201](bug-5201-an-unheard-zone-restarts-a-wait.md).

**How it showed.** A tolerated zone had been down since before the wait of an alert with `for 60s` began. Both coordinators restarted during that wait, and the server at fault recovered meanwhile.
The alert was unknown for 57 s, and nothing paged. With the zone up, it was clear at once.

**Cause.** A wait pauses for a zone that was heard when its condition last held. Only `AlertDecider`'s memory says which those were, so after a restart every silent zone counts as one.

**Mend.** An aggregate's waiting row lists one member of each silent zone, in the place where an open row lists the excused. A coordinator that has not seen the condition hold goes by that.
To count no zone would let one that connects late after a restart break a wait, which is 5201 again.

**Cost.** The list is as old as the row, which is written 16 times in a wait. A zone that has come back since, and is late after the restart, does not pause it.

**Test.** `AggregateWaitsAcrossGapsTest.aZoneThatWasSilentThroughoutAWaitDoesNotPauseItAfterARestart`.
