# Bug 2053: an inventory retires a server that only the standby hears

**Partly open.** `leeway inventory load --retire` can retire a running server that has lately lost its active relay and still reaches the standby, and answers are then bounded without it. Stop a server before it leaves the inventory, or load without `--retire` and use `leeway source retire`.

Found by an independent test of the fixes of membership, with real processes. It is akin to bug 1833.

**How it showed.** A sum of 1,100 was bounded at 600.

**Cause.** `InventoryChange.silentIn` lacks the exemption of `SilenceRetirer`. Only a zone's owner knows whom its standby hears, and any coordinator may take a load.

**Fix.** A partial says which of a zone's silent servers a standby may hear, so every coordinator knows.

**Test.** `MembershipTest.anInventoryDoesNotRetireAServerThatOnlyTheStandbyHears`.

**Cost.** One more field for each zone in a partial. For a few seconds after a zone with a standby changes owners, a load leaves its servers to the next load.

**What is left.** On real processes the first case still shows: a load retired the server, and five answers were bounded at 600. The likely cause is that one silent beat is enough for a load, while a standby takes several to hear of the server and say so. If so, a server of a zone with a standby should have been silent for that long first. No test shows this part.
