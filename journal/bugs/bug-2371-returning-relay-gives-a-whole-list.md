# Bug 2371: a relay that took over again left out a server that the other had listed

Found by the simulation, at `--seed 8200023 --series` of 5200c589d.

**How it showed.** A new server died during a stall of the catalog, before it was recorded. After a change of relay, one beat's widened answers did not count it as missing.

**Cause.** A relay that has just taken over only adds to the zone's last list, unless it had a turn in the last six leases, as when relays take turns. But a standby forgets runs after three.

**Fix.** A relay that has stood by for three leases counts as new again.

**Test.** `HeardRunsTest.aRelayThatHasStoodByLongEnoughToForgetRunsOnlyAddsToTheLastList`.

**Cost.** After such a change, runs that have ended stay missing for two leases, as after any other.
