# Bug 1689: converting a catalog of protocol version 6 or earlier is not exact

**Open.** Converting a catalog of protocol version 6 or earlier can end maintenance a few beats early. With a full zone or over 1,000 servers that had not enrolled, it can also apply an enrolment or a retirement that lost a race with a failover. Compare the servers with your backup afterwards.

It was once listed as an assumption, because the log was thought to lack the facts. But the old build works them out from that same log, so a fuller replay could too.

Found by reading: see [where the replay is not exact](../one-version.md#where-the-replay-is-not-exact).

**Cause.** The replay did not know who owned a zone, since that seemed to need the old balancer. Nor does it follow the starts of rosters, from which a window counted.

**Fix.** Today's `Placement` decides as version 6 did, so the replay uses it (`ReplayedOwners`). Its tenures were those of commit 5f83fb2f in 400 random logs.
An error would void an acknowledged command, so it goes back to the lenient rule where it does not know the zones' exact sizes, or a version before 6 has placed a zone since the last snapshot.

**Test.** `OldCatalogTest.aRetirementUnderATenureThatIsNotTheZonesIsVoid` and `aFormerOwnersRetirementIsVoidBeforeTheNextOwnerHasWritten`. `aWindowCountsFromTheStartOfARosterThatWasSettledLate` is expected to fail.

**Cost.** A change to the balancer must now keep the old rules for the replay. `ConversionTest` compares the tenures.

**Weighed, and not built.** To date a window exactly, the replay must know which commands changed the roster, how the old schedule merged its proposals, and when a roster had expired. That is most of the old roster's code.
An error in it could end a window late, which hides servers from answers. The present error only makes them count a few beats early.
