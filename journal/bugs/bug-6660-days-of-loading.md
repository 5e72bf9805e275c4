# Bug 6660: an SLO's windows of days were unknown beside a dead server

**Found by** an independent test of the windows' mends, with Sloth's rules beside Prometheus and the last release.

**Symptom.** One server of four died minutes after the rules were applied. The ratios of a day and of three days were no longer usable, so the ticket alert was unknown and raised `LeewayAlertUnknown`. The last release stayed clear.

**Cause.** [5264](bug-5264-errors-in-a-gap.md) gave each long rate a hidden query of the agents' own window, and nothing is tolerated while its steps are loading.
Those steps are owed only once that window has filled, and a keeper looked for none more than two blocks before then. So they counted as loading for nearly the window's length. The tests had windows of an hour at most.

**Mend.** A keeper looks for steps from the present on, even if none is owed yet.

**Cost.** Such a sequence has its last two blocks checked from the start, as any other has.

**Test.** `LongRatesTest.aYoungShareOfDaysIsClearBesideADeadServer`.
