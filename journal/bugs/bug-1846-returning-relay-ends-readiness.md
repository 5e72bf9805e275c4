# Bug 1846: a relay's return made all its agents not ready

Found by an independent test of membership and clocks, with real processes.

**How it showed.** After a relay had been down for 45 s, `/ready` gave 503 on all the zone's servers for up to 1.5 s.

**Cause.** A run that said hello before the relay's first assignment was taken to be described only from the next beat.

**Fix.** The runs that the roster describes when a relay takes over are described from the start.

**Test.** `ReturningRelayTest.agentsStayReadyWhenTheirRelayReturns`.

**Cost.** None is known.
