# Bug 508: a quantile with a large first summary was open for ever

**How it showed.** `quantile(0.5, bytes) within 5%` over 60,000 widely spread series was never bounded, with nobody missing. Nor were the quantiles of 400 classic histograms.

**Cause.** A summary that is too large is cut, and anything left out opens a quantile. A window, which would make the summary small, comes only from a result that is not open.

**Fix.** A distribution is never cut. Its neighbouring bins are joined in pairs until it fits (`Combiner.fitBins`), at the relay and at each merge.

**Test.** `ManyKeysTest.aMedianOfValuesThatFillTooManyBinsIsBounded`.

**Histograms.** Their cells were still cut after that. Now, if a summary has no room for them all, each histogram keeps only the buckets around its own quantile (`HistogramCells.fit`), at the relay and at each merge.
`ManyKeysTest.theQuantilesOfFourHundredHistogramsAreBounded` and `sixHundredHistogramsThatEveryZoneHasAreBoundedAsTheirQuantilesMove` failed before. `HistogramQuantileTest.cellsThatAreMadeOfMergedCellsAddUpToo`
tries the merging, and passed a million cases.

**Cost.** Such a summary is worked out again at each merge. It is still limited to 200 KB, so the more histograms it has, the closer each one's zones must be. With 600 of them, zones that are a bucket apart are bounded.
Beyond that limit the answer is open, and never wrong.
