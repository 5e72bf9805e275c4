# Bug 1633: one pause of a relay cost its agents their declared clocks

Found by the simulation, at seed 2300030.

**How it showed.** After a relay had been paused, its agents found the time by round trips until they restarted, so tight bounds stayed missed.

**Cause.** A round trip to the lagging relay refuted the agent's clock for good.

**Fix.** A refutation ends once a later round trip contradicts it and agrees with the wall clock, unless the host has slept or stepped its clock since.

**Test.** `ClockSyncTest.aDeclaredClockIsBelievedAgainOnceItsRefutationIsTakenBack`.

**Cost.** None is known.
