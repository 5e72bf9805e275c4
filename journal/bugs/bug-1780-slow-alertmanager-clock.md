# Bug 1780: an ended page fired for a day if Alertmanager's clock was slow

Found by an independent test of rule files.

**How it showed.** With Alertmanager's clock 30 s behind, no page ended. This is [bug 1300](bug-1300-page-outlasts-a-slow-clock.md) again.

**Cause.** Alertmanager ignores an end that is still to come by its clock, and an end was repeated only once, after 15 s.

**Fix.** An end is repeated with its first date whenever its age has doubled, until it is over 15 minutes old.

**Test.** `MirrorTest.anEndReachesAnAlertmanagerWhoseClockIsBehind`.

**Cost.** Each coordinator repeats an end six times, with two writes to the catalog for each batch.
