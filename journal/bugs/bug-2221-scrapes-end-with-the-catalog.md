# Bug 2221: without the catalog, no scrape had any query

Found by an independent test of the API.

**How it showed.** Every coordinator refused `share=own`, so Prometheus lost the `reported` series too.

**Cause.** The fix of bug 2117 refused at any fault, even one that all coordinators had, when no share can move.

**Fix.** Only a coordinator that may have been evicted refuses.

**Test.** `CutOffCoordinatorTest.oneWhoseShareNobodyCanTakeIsScrapedWithoutTheCatalog`.

**Cost.** None.
