# Bugs 5053, 5102 and 5304: `ALERTS` lacked the pages that had no rows

Found by independent tests of regions, of windows and of paging. In an outage of the catalog a page was open, yet its count was bounded at 0, and a rule with `unless ALERTS` paged. `GET /v1/pages` counted none.

**Cause.** `AlertSeries` read only the catalog's rows, and called the result certain.

**Fix.** Both now have the [stored firings](../one-store-of-firings.md) too. While the catalog takes no writes, or a coordinator and a pinned zone are both out of reach, and for 10 s after, any other series and any `pending` one is only possible (`Splits`).

**Cost.** At those times a rule with `unless ALERTS` is unknown and does not page, and the steps of a window over `ALERTS` are wide.

**Tests.** `PagesWithoutRowsTest.theSeriesOfAlertsHasAPageWithoutARowAndRulesOutNoOther` and `FiringsOfARegionTest.andMeanwhileNobodyOutsideIsSureThatThereIsNoPage`.
