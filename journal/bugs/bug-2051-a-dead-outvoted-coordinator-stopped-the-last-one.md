# Bug 2051: a dead coordinator that had been outvoted stopped the last one

Found by an independent test of the fixes of membership, with real processes. It came with the fix of bug 1832, and was never released.

**How it showed.** One of three coordinators drifted by 0.2 s and was shut down. When a second died, the third, whose clock was right, gave no bounded answer for the 75 s that were watched.

**Cause.** `Peers.count` kept the first one's disagreement, but dropped the agreement that had outvoted it.

**Fix.** While a peer in touch confirms a coordinator's clock, the disagreements of lost peers are forgotten.

**Test.** `ClockVotesTest.aDeadCoordinatorThatWasOutvotedDoesNotStopTheLastOne`. `aWrongClockStaysSuspectWhenThoseThatRefutedItHaveDied` guards the other side.

**Cost.** If the peer that agrees dies before the other counts as lost, the last two disagreed, so the survivor stops until a peer returns or it is restarted.
