# Bug 1689: converting a catalog of protocol version 6 or earlier is not exact

**Open.** Converting a catalog of protocol version 6 or earlier can apply an enrolment or a retirement that lost a race with a failover, and can end maintenance a little early. Compare the servers with your backup afterwards.

Found by reading: see [where the replay is not exact](../one-version.md#where-the-replay-is-not-exact).

**Cause.** The replay does not know who owned a zone, since that would need the old balancer. It errs towards applying a command, because an error the other way would lose an acknowledged one.

**Test.** `OldCatalogTest.aRetirementUnderATenureThatIsNotTheZonesIsVoid` is expected to fail.
