# Bug 2030: a tolerance cannot see which servers had the series unless it saw them go

**Open.** A tolerance is of all selected servers, and not of those with the series, in rankings of groups, in a rule file's alerts on each series, and for servers that fell silent before the query was put or its coordinator started. Select the servers by a label of their own, as in `sum(rate(requests_total{pool="web"}[1m]))`.

Found by the author of the fix of bug 1743.

**Cause.** Neither the roster nor the catalog says which series a server has. `Holders` learns it in memory, from counts that fall as servers go missing. A ranking's listing has no such counts, and an alert's listing has only the servers at fault.

**What would mend it.** The catalog could record a digest of each server's metric names when it falls silent. That changes agents, relays and stored records, and was not tried.

**Test.** `QueryScriptsTest.aToleranceIsOfTheHoldersAfterARestart`, which is expected to fail.
