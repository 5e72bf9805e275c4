# Bug 720: a lease that lapsed while the time was ahead kept its server out until that time came

Found by the simulation, in a review of the fixes of clocks.

**How it showed.** In trials with `WRONG_CLOCKS`, a healthy server stayed `source_silent` long after every clock had been put right.

**Cause.** A relay remembers the last beat at which a source's lease ran out, and counts no report up to it. It had taken its time from a coordinator
whose clock was ahead, so that beat lay in the future.

**Fix.** `Lease` takes a lapse that is dated ahead to be of the present beat.

**Test.** `LeaseTest.aLapseWhileTheTimeWasAheadCostsOneBeatOnceItIsRight`.

**Cost.** None.

**Attack.** A review read the fix, and found nothing.

**Attack.** A review, by reading, looked for a true lapse that the rule could erase. It moves a lapse only to the present beat, and only if that lapse is over a beat ahead, so the lapse still counts there.
