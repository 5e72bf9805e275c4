# Bug 612: a healthy server is called silent if its relay reads its report late

**This is open.**

**How it shows.** A relay that is paused for 270 ms at a beat calls all its servers silent for that beat. The answer is true, and its reason is not.

**Cause.** `Lease` measures from one reading of the socket to the next. Reports are 1.8 s apart and the lease is 2 s, so 200 ms of waiting inside the relay uses it up.

**What would mend it.** A lease should run out only if the relay has emptied its socket a lease after the last message and found no other, or if two messages were sent a lease apart.
A late report would then count, and its answer would still be widened. That needs the relay to know when its socket was empty, and a widened answer that lacks no member.

**Why it is left.** It changes the promise that a lapsed lease always shows, and a mistake there would hide a silent server. The present fault only errs towards caution.

**Test.** `UncountedServersTest.aServerIsNotCalledSilentBecauseItsRelayReadItsReportLate`, which is expected to fail.
