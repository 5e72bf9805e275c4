# Bug 2053: an inventory retires a server that only the standby hears

**Open.** `leeway inventory load --retire` retires a running server that the inventory no longer lists if it reaches only its zone's standby relay, and answers are then bounded without it. Stop a server before it leaves the inventory, or load without `--retire` and use `leeway source retire`.

Found by an independent test of the fixes of membership, with real processes. It is akin to bug 1833.

**How it showed.** A sum of 1,100 was bounded at 600.

**Cause.** `InventoryChange.silentIn` lacks the exemption of `SilenceRetirer`. Only a zone's owner knows whom its standby hears, and any coordinator may take a load.

**Test.** `MembershipTest.anInventoryDoesNotRetireAServerThatOnlyTheStandbyHears`, which is expected to fail.
