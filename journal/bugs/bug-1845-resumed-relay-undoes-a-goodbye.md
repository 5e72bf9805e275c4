# Bug 1845: a relay that resumed undid a confirmed goodbye

Found by an independent test of membership and clocks, with real processes.

**How it showed.** A server had a twin for a moment, and later left. When a paused standby resumed, it was a missing member again.

**Cause.** The goodbye ended only the recorded run, so the old claim of the dead twin made a new record.

**Fix.** A goodbye that ends a record ends every run of its id that was last heard before it. That is dated by the goodbye and not by its commit, so a later run still counts.

**Test.** `ReturningRelayTest.aDeadTwinThatAPausedStandbyRemembersUndoesNoGoodbye`.

**Cost.** A goodbye takes two of the 20,000 endings that the catalog keeps.
