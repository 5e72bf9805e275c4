# Bug 508: a quantile with a large first summary was open for ever

Found by the review of intervals that examined bbc28c73.

**How it showed.** `quantile(0.5, bytes) within 5%` over 60,000 widely spread series was never bounded, with nobody missing. Nor were the quantiles of 400 classic histograms.

**Cause.** A summary that is too large is cut, and anything left out opens a quantile. A window, which would make the summary small, comes only from a result that is not open.

**Fix.** A distribution is never cut. Its neighbouring bins are joined in pairs until it fits (`Combiner.fitBins`), at the relay and at each merge.

**Test.** `ManyKeysTest.aMedianOfValuesThatFillTooManyBinsIsBounded`.

**Histograms.** Their cells were still cut after that. Now, if a summary has no room for them all, each histogram keeps only the buckets around its own quantile (`HistogramCells.fit`), at the relay and at each merge.
`ManyKeysTest.theQuantilesOfFourHundredHistogramsAreBounded` and `sixHundredHistogramsThatEveryZoneHasAreBoundedAsTheirQuantilesMove` failed before. `HistogramQuantileTest.cellsThatAreMadeOfMergedCellsAddUpToo`
tries the merging, and passed a million cases.

**Cost.** Such a summary is worked out again at each merge. It is still limited to 200 KB, and each histogram needs four cells. That is about 900 histograms with labels of 20 characters.
Beyond that limit the answer is open with `too_many_groups`, and never wrong.

**The attack.** A review held 400 and 500 histograms in three zones against quantiles worked out by hand, for 16 beats of noisy counts in which the quantiles jumped and some histograms emptied. No interval was wrong.

**Zones that are far apart.** That review also found that 72 of 400 histograms whose zones were nine or ten buckets apart were never bounded. Each zone kept the buckets near its own quantile, and hid those that the others had kept.
Such a histogram now gets a window of its own in the plan (`HistogramCells.windowsFor`), and every zone keeps the buckets around that. The sum then shows the quantile, or on which side it lies, and the next plan moves the window that way.
A window needs no new field, since it is among the keys that a listing wants. A relay of version 5 ignores it. The cells are made as before, so any window gives a true answer.

Three tests in `ManyKeysTest` show it: `fourHundredHistogramsAreBoundedAlthoughTheirZonesAreFarApart`, `theQuantilesOfZonesThatAreFarApartAreFoundAndFollowed`, in which the quantiles jump and a coordinator dies, and
`noisyExponentialHistogramsOfZonesThatAreFarApartStayBounded`. The last two hold every interval against the truth.

The cost is time. A window moves by one to five buckets a beat, so such a query is widened at first, and after a quantile jumps further than the buckets that are kept. In those tests that lasted from 2 to 12 beats.
A first attempt dropped every window as soon as the answer was bounded, because cells that a merge had made again were not seen to leave buckets out.

**The attack on the windows.** A review put three queries, two of them with one quantile, over 45 exponential histograms with long labels in three zones, whose buckets and weights jumped at random. After each jump it paused a server or killed a relay or a coordinator.
Over 12 seeds, each of 122,000 closed intervals held the truth, and every answer was bounded 24 beats after each jump. By reading, a relay of version 5 does ignore the windows.
