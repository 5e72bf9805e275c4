# Bug 2030: a tolerance cannot see which servers had the series unless it saw them go

**Partly open.** A tolerance is of all selected servers, and not of those with the series, in rankings, in a rule file's alerts on each series, and for servers that fell silent before the query was put, or before both its coordinator and their relay restarted. Select the servers by a label of their own, as in `sum(rate(requests_total{pool="web"}[1m]))`.

Found by the author of the fix of bug 1743.

**How it showed.** With one of two holders dead, a sum was not usable. After a restart of the coordinators it was usable at half of its value.

**Cause.** `Holders` learnt who had the series in memory alone, from counts that fall as servers go missing. Bugs 2035 to 2037 have the same cause.

**Fix.** A relay already keeps each server's last values. `RecordedSeries` asks for those of the missing servers on which the tolerance depends: those that a count accuses, and those that no count can have shown. A relay now hands the series of unanswering servers on from one session to the next. The counts stand in where there is no record, as in a silent zone.

**What is left.** A relay has no record for a question that it never asked, and an alert's listing has only the servers at fault. A digest of each server's metric names in the catalog would cover those. It cannot replace the records, since it says nothing of `errors{code="500"}`. It changes agents, relays and stored records, and was not tried.

**Tests.** `tolerance-of-recorded-holders.test` and `QueryScriptsTest.aToleranceIsOfTheHoldersAfterARestart`. `aToleranceIsOfHoldersThatDiedBeforeTheQuery` is expected to fail.

**Cost.** While servers are missing, a query whose tolerance could depend on them is not usable at the first beat after a put or a restart of its coordinator, [longer if many ask](bug-2251-wait-for-a-turn-hides-holders.md), and for 5 s more if no reply comes. Each such server is asked about once for each term, and a relay gives up to a sixteenth of its cells to older records. Processor time was not measured.
