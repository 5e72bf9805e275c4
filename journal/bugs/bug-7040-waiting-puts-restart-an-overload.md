# Bug 7040: waiting puts restart an overload

Found by reading the coordinators' logs of a run of 60,000 servers that collapsed on a crowded machine.

**How it showed.** Four times in 80 s, the very beat in which shedding ended admitted 64 to 309 puts that had been waiting. The next three beats were late, and up to 3,352 queries were shed again.

**Cause.** The pacer went by the last beat's headroom, which had been measured without the queries that were now resuming. And the token had regained its whole burst of 32 at each coordinator while its puts were refused.

**Fix.** A token saves up no burst while its queries are shed. For two beats after shedding, no time counts as spare.

**Cost.** A backlog of puts ends two beats later. A token with shed queries can add only four alerts at each coordinator and beat, beyond what spare time allows.

**Test.** `PutPacerTest.putsThatPiledUpDuringSheddingComeInSlowlyAtFirst`. The gain at full size was not measured by itself.
