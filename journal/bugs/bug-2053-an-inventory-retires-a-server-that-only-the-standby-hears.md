# Bug 2053: an inventory retires a server that only the standby hears

`leeway inventory load --retire` retired a running server that reached only its zone's standby relay.

Found by an independent test of the fixes of membership, with real processes. It is akin to bug 1833.

**How it showed.** A sum of 1,100 was bounded at 600.

**Cause.** `InventoryChange.silentIn` lacks the exemption of `SilenceRetirer`. Only a zone's owner knows whom its standby hears, and any coordinator may take a load.

**Fix.** A partial says which of a zone's silent servers a standby may hear, so every coordinator knows.

**Test.** `MembershipTest.anInventoryDoesNotRetireAServerThatOnlyTheStandbyHears`.

**Cost.** One more field for each zone in a partial. For a few seconds after a zone with a standby changes owners, a load leaves its servers to the next load.
