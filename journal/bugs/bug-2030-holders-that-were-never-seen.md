# Bug 2030: a tolerance cannot see which servers had the series unless it saw them go

[The last two sections](#the-rest) tell of the mend. The [one rule for tolerances](../one-rule-for-tolerances.md) counts holders by their profiles, and a server with no last report counts in the groups that [the values of labels](../values-of-labels.md) in its profile allow. What follows first tells of the first fix, which is deleted.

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

**Test today.** `tolerance-without-a-last-report.test`, `RandomTolerancesTest` and `QueryScriptsTest.anAlertIsNotClearWithoutAServerThatHadTooManyGroupsToList`.

## The rest

Three cases were left, and each was an exception to the rule that a server with no last report may have had whatever its profile allows.

| exception | now |
| --- | --- |
| A value passed over a server that had died before the query was put. | Values go by the rule that alerts did. The time since which a server has been silent is deleted from last reports. |
| It passed over a living server whose exporter had failed before its relay started. | The same. |
| A selector that picks one value of a label that is not listed counted every holder of the metric as having it. | The servers that give the term series are counted instead. A term that tests its samples has no such count, and goes by its holders, as it does beside a last report. |

**Cost.** A ranking by a label with over 16 values is not usable beside a holder that died before it was put, until that is retired. It still gives `reported`.
In one replay of `leeway bench generate w --series --living --sources 2000 --queries 600 --seconds 150 --warmup 40 --seed 3820`, 99.95% of answers were usable before and after. Rankings went from 99.98% to 99.96%, and quantiles of latency from 100% to 99.97%.
That workload retires a crashed server after 10 s and puts only 12 new queries. A fleet that leaves its dead on the roster pays in full, for every new ranking and question of that kind.

**Weighed, to keep those usable.**

| option | why not |
| --- | --- |
| A hash of each large set of values in the profile, so that a replica with the same set covers the dead server. | It is sound. But servers with their own customers would each have their own profile, and use up the room that small labels need. |
| A sample of the values, by their least hashes. | It finds a shard, and misses the one large customer among a thousand shared ones. |
| The relay keeps every server's values, and tells at a death which were its alone. | Such a group still has no value, so a ranking is unusable just when it matters, and in a long tail nearly always. |

**Tests.** `QueryScriptsTest.norIsItIfAnEarlierQueryHadFoundThatServerSilent`, `anAlertOnOneOfManyCustomersIsNotClearWithoutAServerThatMayHaveHadIt`, and two in `LostReportsTest`.

## A profile that was minutes behind

A change of values alone was sent at most every 100 beats. So an alert was clear without a group that a dead server had had for a minute, if its values had changed just before. That was for a while listed as an assumption,
since any wait leaves a server that gained a value and died before it said so. The argument covers a moment, and not minutes. Only the last of these was built.

| option | why not |
| --- | --- |
| Send each gain at once, and ration only losses. | A label whose few values keep changing would send its profile up to 16 times in a turn, each a write of the catalog. |
| Leave out all values after a second change. | One restless label would hide every other label of its server. |
| Unlist the label only in the metric that gained. | A service that warms up would send a profile for each metric. |
| **Unlist the label at once, until it has gained nothing for 100 beats.** | Chosen. It costs one profile for each label, and a label that never settles is then never sent again. |

An unlisted label may have any value, which every reader already allows for. No format changed. An agent of version 13 is as far behind as before.

**A trap.** A server that goes from `role="db"` to an unlisted `role`, and later lists `role="spare"`, was never seen to lose `db`. An `absent` then took a server in maintenance for the last holder, and did not page.
So unlisting a label now counts as losing its values, and the owner keeps the former profile.

**Cost.** While a label is unlisted on a dead server with no last report, a ranking by it is not usable and an alert by it is not clear. A label whose values come and go all the time stays unlisted.

**Tests.** `ProfileAnnouncerTest`, `QueryScriptsTest.norIsItIfTheServerHadThatGroupForOneMinute` and `anAbsentPagesIfALaterHolderLostTheValueJustAfterItHadGainedIt`, and `ProfilesTest.aLabelThatGainsAValueOutOfTurnMayHaveAnyUntilItHasSettled`.
