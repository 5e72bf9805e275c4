# Bug 2191: one pause of a host could empty its windows twice

Found by the simulation.

**How it showed.** Over half a minute after a suspension, a server's rate was `warming_up` for another window.

**Cause.** The agent learned of its slip while it was unsure of the time by 60 ms, and recorded the least that it could be. A better reading
later showed the rest, as a new slip.

**Fix.** A large slip is recorded as the most that the reading allows.

**Test.** `UnmendedSeedsTest.aSlipOfTheClockEmptiesAWindowOnlyOnce`, which is only a seed.

**Cost.** None.
