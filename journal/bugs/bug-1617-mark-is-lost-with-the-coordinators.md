# Bug 1617: an outlier is forgotten if every coordinator dies before its mark is committed

**Open.** A server that was last heard outside its declared range is assumed inside it, if every coordinator dies before the catalog has recorded that. Declare ranges that values cannot leave.

It is what [bug 207](bug-207-forgotten-outliers.md) left. No fix has been tried.

**Test.** `UncheckedRangeTest.anOutlierOutlastsAllThatKnewOfItWhileTheCatalogStalled` is expected to fail.
