# Bug 2053: an inventory retires a server that only the standby hears

Found by an independent test of the fixes of membership, with real processes. It is akin to bug 1833.

**How it showed.** A sum of 1,100 was bounded at 600.

**Cause.** `InventoryChange.silentIn` lacks the exemption of `SilenceRetirer`. Only a zone's owner knows whom its standby hears, and any coordinator may take a load.

**Fix.** A partial says which of a zone's silent servers a standby may hear, so every coordinator knows.

**Test.** `MembershipTest.anInventoryDoesNotRetireAServerThatOnlyTheStandbyHears`.

**Cost.** One more field for each zone in a partial. For a few seconds after a zone with a standby changes owners, a load leaves its servers to the next load.

**The first fix was not enough.** On real processes a load still retired the server after 12 s of silence. An agent notices that its relay is gone only when it next asks the time, up to a minute later, so no relay had heard it.

**Second fix.** At each beat the owner tells the standbys who is silent (`SoughtSources`). They ask each of those for an echo, and say who gave one. A server is gone only once it has been sought in vain for 6 s.
`--retire-after` goes by the same. `SoughtServerTest` and `MembershipTest.anInventoryDoesNotRetireAServerThatCouldReachTheStandby` show it.

**Its cost.** One datagram a beat from each standby to each silent server, and a frame in version 11. In a zone with a standby, a load leaves a server that died in the last 8 s to the next load.
