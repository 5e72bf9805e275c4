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

**The attack.** A review held 400 and 500 histograms in three zones against quantiles worked out by hand, for 16 beats of noisy counts in which the quantiles jumped and some histograms emptied. No interval was wrong.

**What is open.** Where the zones agreed, every histogram with observations was bounded. But 72 of 400 whose zones were nine or ten buckets apart never were, nor any of 500 whose zones were each three apart.
`ManyKeysTest.fourHundredHistogramsAreBoundedAlthoughTheirZonesAreFarApart` shows it, and is expected to fail. Each zone keeps the buckets near its own quantile, and a fix needs a window for each histogram in the plan.
