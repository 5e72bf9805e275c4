# Bug 606: traffic beyond its budgets

**How it showed.** A query with `every 200ms` that was put before its 800 servers joined polled 12,000 reports a beat, where one query may poll 10,400. The excess grew with the fleet.

**Cause.** The budget was checked only at the put.

**Fix.** `PollingBudget.slowDown` goes through the frequent queries from the oldest, and halves each one's pace until it fits. It depends only on the catalog, so all coordinators agree.
A slowed query is still answered at every beat, the status names it in a warning, and it resumes its pace when there is room.

**Tests.** `CostOfPrecisionTest.aFrequentQueryKeepsToItsBudgetAsServersJoin` and `QueryLimitsTest.theNewestQueriesAreSlowedWhenTheirMembersJoinAndResumeWhenThereIsRoom`.

**Cost.** Such a query gets fewer answers between beats than it asked for.

**Attack.** A review found two faults, which `QueryLimitsTest` now shows. Sites that grew slowed a small, newer query of another site, so queries that want no more than an equal share now come first.
And the budget counted a query's members as it was put, although one that has come to be read as series polls every server that lacks its label. It now counts the corrected query.

**Futile probes.** Found by a review of what the documents admitted. An answer that a sharp reading kept too wide was still probed. A replay of `--planet --profile white_noise` with 60,000 sources, 70 s and `--clock-error 1ms` had reports of 10.00%, and was 84.3% bounded.
We tried to stop whenever `ProbePlanner.isBeyondProbes` holds. With 12,000 sources that took reports from 5.95% to 5.85%, and the bounded share from 88.78% to 88.76%. We did not keep it: a term's target is that of its strictest query,
so a hopeless query would stop the probes that a looser one needs. The target must carry the loosest width too, and only the owner of the reading's zone knows that probes are futile.

A second attempt gave each target the loosest width that any of its queries could use, and a coordinator whose own sharp readings passed that width sent no probe. The test still failed, with three probes:
a coordinator sees only its own zones' readings, and the term's home sees only the width of each partial. So every partial would have to say how much of its width is sharp, which each owner would work out for each term at each beat.

The third attempt does that, for sums and means of gauges. A summary says how much of its width is sharp, if that is a quarter or more (`TermSummary.sharpWidth`, four bytes in protocol version 6). A query whose bound that width already breaks
asks for no probe, and a looser query of the same term still does (`FutileProbesTest`). With 6,000 sources for 60 s, reports fell from 5.81% to 5.53%, and the bounded share from 65.5% to 65.3%. Those runs include [bug 210's 15 ms](bug-210-slewed-and-paused-clocks.md#a-lag-of-under-15-ms), which had raised reports by as much.

The same holds of arithmetic, roots and logarithms of sums. A max or a min keeps the width by which a sharp part reaches beyond the least that it may be, and beyond all the other parts.

The fourth attempt replaces those cases with one rule (`Futility`). Probes would narrow each term to some part of its interval that keeps its least width. So the formula itself is evaluated with such parts in up to 32 places,
and is not probed if it is too wide in all of them. That holds for any formula of up to five terms without keys, also while members are missing, and needs no slopes.

**Partly open.** Rankings, and series that are grouped by their own labels, are still probed when a poor clock keeps them too wide. That wastes traffic, up to a ceiling. Declare a clock in each site, or use `clock_error = "chrony"`.

A summary would need a least width for each key. `norIsARanking` is expected to fail. The replay of 60,000 sources has not been repeated.
