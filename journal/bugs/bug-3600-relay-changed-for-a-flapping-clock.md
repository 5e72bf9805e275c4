# Bug 3600: a zone changed relays for a clock that came and went

Found by `Recovery`, in `leeway simulate --seed 143 --no-churn`.

**How it showed.** In the calm, six seconds into an outage of the catalog, an answer between beats was `source_late`. The outage was the first suspect, and had nothing to do with it.

**Cause.** Both relays of the zone gained and lost their belief in their clocks three times a second, as in [bug 2502](bug-2502-lopsided-paths-shake-a-clock.md). At one deadline the active relay's last heartbeat said no and the standby's said yes, so the owner changed relays for nothing.

**Fix.** A standby is preferred for its clock only if each of its heartbeats has claimed one since the beat before.

**Test.** `MeasuredClockTest.aStandbyWhoseClockComesAndGoesIsNotMadeActiveForIt`.

**Cost.** A standby that has just come to believe its clock takes over a beat later.
