# Bug 2471: a slow spell of a link ended the belief in a site's clock for 17 minutes

Found by an independent test of the fix of [210](bug-210-slewed-and-paused-clocks.md#a-promised-clock-that-was-paused), which brought it in for promised clocks.

**How it showed.** A relay had `--clock-error 1ms`, and its link of 80 ms was 15 ms slower for 45 s. Once the link had recovered, readings covered 172 ms in place of 5, and every answer was `clock_uncertain`.

**Cause.** While messages are slow, drift lowers the earliest time that a relay is sure of. The first message of the usual speed then seemed faster than any before it, which is a sign of a pause.

**Fix.** A relay keeps the best ends of its round trips against its wall clock, which does not drift. A pause moves both ends of every later round trip. So one that begins after the sign, and has moved neither by over 5 ms, ends the suspicion.

**Test.** `ClockSyncTest.aDeclaredClockIsBelievedAfterItsPathWasSlowForAWhile` and `aPauseWhileThePathWasSlowEndsTheBelief`.

**Cost.** The clock is still doubted until that round trip. A pause is missed if the path at once becomes as much faster than ever outwards, and as much slower back.
