# Bug 1836: a standby that resumed undid later changes of the roster

Found by an independent test of membership and clocks, with real processes.

**How it showed.** Without keys, a standby was paused during a deploy. When it resumed, a dead server got its old labels back, another left the roster, and a retired one returned.

**Cause.** Hellos that had waited in the socket were dated when they were read, so old runs seemed the newest.

**Fix.** `StallWatch.dateArrival` dates what may have waited at the start of the stall. The arrival time of the socket would not do, since that caps a wait at 1 s.

**Test.** `ReturningRelayTest.hellosThatWaitedInAPausedStandbyUndoNoRelabellingOrRetirement`.

**Cost.** A run that began during the stall must be heard again before it can succeed another.
