# Bug 935: a short maintenance window that a wrong clock had started lasted as long as the clock's error

Found by the simulation, in a review of the fixes of clocks.

**How it showed.** `./leeway simulate --seed 930005 --hardship WRONG_CLOCKS,FROZEN_CLOCKS` did not recover. A window of half a second was started through a coordinator whose clock was nine minutes ahead.
With every clock put right, its servers stayed out of all queries, and would have for those nine minutes.

**Cause.** When the roster is brought back to the present ([bug 105](bug-105-clock-ahead-freezes-roster.md)), a coordinator names the windows to move with it. It names only those that end after the roster's latest start.
The wrong clock had since dated another change at the end of this window, so it was passed over. Putting back expired windows had no part in it.

**Fix.** The catalog knows when each window started. Any that is not named and starts in the future is moved back by as much, and so keeps its length.

**Test.** `FleetTest.aWindowThatAWrongClockStartedIsMovedEvenIfItEndsBeforeThatClocksLastChange`. The seed now keeps every promise.

**Cost.** None. A window from before version 6 has no recorded start, and is moved only if it is named. It can be ended by hand.
