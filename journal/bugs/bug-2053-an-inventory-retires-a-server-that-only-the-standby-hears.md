# Bug 2053: an inventory retires a server that only the standby hears

**Partly open.** `leeway inventory load --retire` can retire a running server that lost its active relay within the last minute and could reach the standby, and answers are then bounded without it. Stop a server before it leaves the inventory, or load without `--retire` and use `leeway source retire`.

Found by an independent test of the fixes of membership, with real processes. It is akin to bug 1833.

**How it showed.** A sum of 1,100 was bounded at 600.

**Cause.** `InventoryChange.silentIn` lacks the exemption of `SilenceRetirer`. Only a zone's owner knows whom its standby hears, and any coordinator may take a load.

**Fix.** A partial says which of a zone's silent servers a standby may hear, so every coordinator knows.

**Test.** `MembershipTest.anInventoryDoesNotRetireAServerThatOnlyTheStandbyHears`.

**Cost.** One more field for each zone in a partial. For a few seconds after a zone with a standby changes owners, a load leaves its servers to the next load.

**What is left.** On real processes a load still retired the server after 12 s of silence. An agent notices that its relay is gone only when it next asks the time, up to a minute later, so no relay had heard it. The standby could ask the silent servers to answer. `MembershipTest.anInventoryDoesNotRetireAServerThatCouldReachTheStandby` is expected to fail.
