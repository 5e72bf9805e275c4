# Bug 508: a quantile with a large first summary was open for ever

**How it showed.** `quantile(0.5, bytes) within 5%` over 60,000 widely spread series was never bounded, with nobody missing. Nor were the quantiles of 400 classic histograms.

**Cause.** A summary that is too large is cut, and anything left out opens a quantile. A window, which would make the summary small, comes only from a result that is not open.

**Fix.** A distribution is never cut. Its neighbouring bins are joined in pairs until it fits (`Combiner.fitBins`), at the relay and at each merge.

**Test.** `ManyKeysTest.aMedianOfValuesThatFillTooManyBinsIsBounded`.

**Still open.** The cells of histograms are still cut, which `ManyKeysTest.theQuantilesOfFourHundredHistogramsAreBounded` shows. The answer is open, and never wrong. To cut whole
histograms would not be enough, since one window serves all the groups of a term, and groups whose quantiles differ need all their cells.
