# Bug 3060: a wide incident pages in part if no agent judges its whole condition

**Open.** If a condition also needs an aggregate over servers, or the time, only the series or groups whose labels fit in 200 kB get pages. With a `for` and no comparison, only the listed series do, and of silent servers the first 6,000. The others raise `LeewayAlertUnknown`.

It is what is left of [bug 1624](bug-1624-wide-incident-pages-in-part.md).

**Cause.** Such a condition's series are keys of an ordinary sum, and one summary holds 200 kB of keys. A series that is read in a turn has no verdict without the rest of the formula at every beat of its wait. And an agent keeps a streak only of an expression that drops series.

**Test.** `WideIncidentsTest.everyLongSeriesPagesUnderAConditionThatAlsoNeedsAnAggregate`, which is expected to fail.
