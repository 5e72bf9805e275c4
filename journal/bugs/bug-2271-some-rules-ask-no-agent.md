# Bug 2271: some alerts on each series fired across a failure that their agent saw

Found by an independent test of the fix of bug 1620.

**How it showed.** A rule file's `up == 0` with `for: 50s` paged 21 s after a recovery, during which the relay was down. So did the rules above.

**Cause.** An alert with `or silent` never asked its agent, which may be dead. An agent keeps a record only of expressions that filter series. A ranking, or a join with the hour, is decided by the coordinator.

**Fix.** An alert with `or silent` asks about the gaps since the latest beat at which its server's silence counted as down. The other rules are evaluated again from their agents' past reports, as aggregates are (bug 1620).

**Test.** `PagesStartOnEvidenceTest.anExporterIsNotPagedAsDownAcrossARecoveryThatOnlyItsAgentSaw` and `PagesStartOnEvidenceTest.aSilenceCountsAsDownWhateverItsAgentSaw`. `PagesStartOnEvidenceTest.aRuleWithoutAComparisonDoesNotFireAcrossAnAbsenceThatOnlyItsAgentSaw` and `AggregateWaitsAcrossGapsTest` have the other rules.

**Cost.** That of bug 1620, for each exporter that is down.
