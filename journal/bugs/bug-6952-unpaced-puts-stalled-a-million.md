# Bug 6952: the puts that go unpaced stalled a million servers

Found by a run of a million servers on 16 coordinators.

**How it showed.** With 187 queries put, headroom fell from 60% to nothing, all were shed, and a coordinator was evicted.

**Cause.** A put took each coordinator tens of milliseconds, since it searches the fleet. But the first 1,000 were not paced, and each token could add four at each coordinator at every beat, which is 64 in all.

**Fix.** The unpaced number falls in proportion above 60,000 servers, and counts the puts on their way. More than four coordinators share out the floor that four have. The million has not been run again for this alone.

**Cost.** At 16 coordinators, one client that puts queries one after another while there is no spare time gets 8 and then one a beat.

**Test.** `PutPacerTest.inALargeClusterFewPutsGoUnpaced`.
