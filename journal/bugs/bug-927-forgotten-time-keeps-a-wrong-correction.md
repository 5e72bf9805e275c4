# Bug 927: an agent that was told a time far ahead, and then forgot the time, had unknown values until that time came

Found by the simulation, in a review of the fixes of clocks.

**How it showed.** A trial with seed 927007 and `WRONG_CLOCKS,FROZEN_CLOCKS` never recovered. A healthy server stayed `value_unknown` after every clock had been put right. No answer was wrong.

**Cause.** The fix of [bug 721](bug-721-agent-remembers-a-wrong-time.md) relies on the right time being a correction too. Here the agent's wall clock was stepped in between, so it forgot the time, and the right one contradicted nothing.
The correction that was far ahead stayed the newest, and seemed to follow every instant.

**Fix.** `ClockSync.forInstant` also stops at a correction from before the time was last forgotten, if the instant is more than half a second after that. Both are judged by the monotonic clock, whose halts can only make the instant seem earlier.

**Test.** `ClockSyncTest.norDoTheyIfTheTimeWasForgottenBeforeItWasPutRight`. The seed now keeps every promise.

**Cost.** None.
