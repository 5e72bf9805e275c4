# Bug 2030: a tolerance cannot see which servers had the series unless it saw them go

**Partly open.** The [one rule for tolerances](../one-rule-for-tolerances.md) counts holders by their profiles, and a server with no last report counts in the groups that [the values of labels](../values-of-labels.md) in its profile allow. A label with over 16 values is not listed. An alert by it is then not clear, but a value is usable if the server died before the query was put. What follows tells of the first fix, which is deleted.

Found by the author of the fix of bug 1743.

**How it showed.** With one of two holders dead, a sum was not usable. After a restart of the coordinators it was usable at half of its value.

**Cause.** `Holders` learnt who had the series in memory alone, from counts that fall as servers go missing. Bugs 2035 to 2037 have the same cause.

**Fix.** A relay already keeps each server's last values. `RecordedSeries` asks for those of the missing servers on which the tolerance depends: those that a count accuses, and those that no count can have shown. A relay now hands the series of unanswering servers on from one session to the next. The counts stand in where there is no record, as in a silent zone.

A relay has no record for a question that it never asked. So each agent tells its relay the hashes of its metrics' names, in a `MetricList`. A server with no record is a holder if it had the term's metrics, and the term takes all their series. It counts for the term as a whole, since its groups are not known.

A ranking whose list is short and whole goes by records alone, so it can be usable for a beat before they come. A cut list does not count its holders.

**Failed attempt.** A count of the first selector's series made an alert on each series unknown without its only holder. But one token's 788th rule of a thousand was then refused in `ThousandRulesTest`.

**What is left.** Names say nothing of `errors{code="500"}` or `errors > 5`. To count every server with that metric would leave such a rule unknown beside any dead server. The lists are only in the memory of the relay that heard them. And an alert's listing has only the servers at fault.

**Tests.** `tolerance-of-recorded-holders.test`, `tolerance-of-named-metrics.test`, `tolerance-of-rankings.test` and `QueryScriptsTest.aToleranceIsOfTheHoldersAfterARestart`. `aToleranceIsOfHoldersOfOneJobThatDiedBeforeTheQuery` and `anAlertOnEachSeriesIsNotClearWithoutItsOnlyHolder` are expected to fail.

**Cost.** While servers are missing, a query whose tolerance could depend on them is not usable at the first beat after a put or a restart of its coordinator, [longer if many ask](bug-2251-wait-for-a-turn-hides-holders.md), and for 5 s more if no reply comes. Each such server is asked about once for each term, and a relay gives up to a sixteenth of its cells to older records. An agent sends two datagrams for each 250 names, one a beat, to each new relay and whenever it gains a metric. A relay keeps four bytes for each, up to 4,000 a server. Processor time was not measured.

**Test today.** `tolerance-without-a-last-report.test`, `RandomTolerancesTest` and `QueryScriptsTest.anAlertIsNotClearWithoutAServerThatHadTooManyGroupsToList`. `QueryScriptsTest.norIsItIfAnEarlierQueryHadFoundThatServerSilent` is expected to fail.
