# Bug 3983: a reader's timestamp went back across a cut while a new lease was pending

**Symptom.** The lease was raised to 7 s during a cut. Plain reads that changed sides then went back at every other turn, by up to 6.6 s.

**Cause.** A read inside gets the next beat, since every coordinator knows of each beat. The two sides now had different beats.

**Mend.** A change of the lease already counted as a read of every query. That read now lasts until the change is acknowledged. `PendingWritesTest` has it.
