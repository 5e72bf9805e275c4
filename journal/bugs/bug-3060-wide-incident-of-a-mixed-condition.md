# Bug 3060: a wide incident pages in part if no agent judges its whole condition

If a condition also needed an aggregate over servers, or the time, only the series whose labels fitted in 200 kB got pages. With a `for` and no comparison, only the listed series did.

It is what is left of [bug 1624](bug-1624-wide-incident-pages-in-part.md).

**Cause.** Such a condition's series are keys of an ordinary sum, and one summary holds 200 kB of keys. A series that is read in a turn has no verdict without the rest of the formula at every beat of its wait. And an agent keeps a streak only of an expression that drops series.

**The fix.** A summary may have 7,000 keys with up to 2 MB, which is more than the catalog has room to page. Raising the 200 kB for all would have let short keys grow tenfold too.
An agent keeps the streaks of any list once it is asked for one. The limit of 6,000 silent servers is also about the catalog's room, and stays. What one server can report is [bug 3540](bug-3540-many-series-of-one-server-in-a-mixed-condition.md).

**Tests.** In `WideIncidentsTest`, `everyLongSeriesPagesUnderAConditionThatAlsoNeedsAnAggregate` and `everySeriesPagesAfterAWaitThoughTheRuleTestsNothing`.
