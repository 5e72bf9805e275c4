# Bug 1091: a query that a wrong clock had dated ahead was never answered

Found by the simulation, seed -3203556 with `--series --hardship LONG_FAULTS,WRONG_CLOCKS,MOVED_SERVERS`.

**How it showed.** A query was put through a coordinator whose clock was eight minutes ahead. The catalog brought its date back, yet no coordinator answered it.

**Cause.** A plan tells a relay the first instant for which its new subjects are wanted, and tells it only once. The relay left the subject out of its digests until that instant, or until its session ended.
The earlier test also changed the roster, which ends every session.

**Fix.** That instant is never later than the present by the clock of the zone's owner (`ZonePlan.wantAdditionsBy`).

**Test.** `CatalogTimeTest.aQueryThatWasDatedAheadIsAnsweredOnceItIsBroughtBack`, which had no answer before. The seed now passes.

**Cost.** None. No format changed.

**Attack.** An owner of version 5 still sends the far date, but such a cluster does not bring dates back at all.
