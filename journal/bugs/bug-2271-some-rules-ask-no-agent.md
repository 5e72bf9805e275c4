# Bug 2271: some alerts on each series fire across a failure that their agent saw

**Partly open.** A rule without a comparison, one on a `topk`, and one with `and on () hour() ...` can fire across a failure during a stall, as an aggregate can (1620). Give the first a comparison, such as `>= 0`, and keep hours in Alertmanager's time intervals.

Found by an independent test of the fix of bug 1620.

**How it showed.** A rule file's `up == 0` with `for: 50s` paged 21 s after a recovery, during which the relay was down. So did the rules above.

**Cause.** An alert with `or silent` never asked its agent, which may be dead. An agent keeps a record only of expressions that filter series. A ranking, or a join with the hour, is decided by the coordinator.

**Fix.** An alert with `or silent` asks about the gaps since the latest beat at which its server's silence counted as down.

**Not mended.** To an agent, a rule without a comparison is the same expression as a ranking or a quantile. A record of all those would cost an entry for each of their series, and a lookup at every beat. An order would have to mark the expressions that need one. That was not tried.

**Test.** `PagesStartOnEvidenceTest.anExporterIsNotPagedAsDownAcrossARecoveryThatOnlyItsAgentSaw` and `PagesStartOnEvidenceTest.aSilenceCountsAsDownWhateverItsAgentSaw`. `PagesStartOnEvidenceTest.aRuleWithoutAComparisonDoesNotFireAcrossAnAbsenceThatOnlyItsAgentSaw` is expected to fail.

**Cost.** That of bug 1620, for each exporter that is down.
