# Bug 2502: a relay doubts its declared clock between coordinators with lopsided paths

**Open.** If a relay's path is slower on the way out to one coordinator, and on the way back from another, it keeps losing its belief in its declared clock. Tight bounds are then missed, but the answers are true. No remedy has been tried.

It was once listed as an assumption, but no argument shows that every design must fail. Each path is steady by itself, so the fastest message could be remembered for each coordinator. That has not been tried.

Found by the simulation, when the fix of [1655](bug-1655-not-bounded-after-faults.md) gave seed 2 of `TIES` a new run. It has not been shown on real processes.

**How it showed.** The paths took about 10 ms one way and 100 ms the other. The relay told its agents a time that was 108 ms wide in place of 0.24 ms, so a `max` between beats held both sides of a jump.

**Cause.** Each message on the faster way in raises the time that the other coordinator's echo had lowered. `ClockSync.allowForLag` takes that for a pause, and the next echo from the other ends the suspicion.
A trace showed the two taking turns three times a second. The first guess, that the agent's own clock was suspected, was wrong.

**What was rejected, without a trial.** To remember the fastest message that proved innocent, and suspect only faster ones. A pause of 80 ms would then go unseen while only the slower way in is heard, and that makes answers wrong.

**Tests.** `ClockSyncTest.aDeclaredClockIsBelievedBetweenCoordinatorsWhoseSlowWaysAreOpposite` is expected to fail. That seed takes another course under version 12, by chance and not by a fix, and must pass again like the others.
