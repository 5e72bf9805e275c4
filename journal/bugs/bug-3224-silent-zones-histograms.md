# Bug 3224: only a silent zone's owner knew which histograms it had

Found on real processes. It is mended.

**How it showed.** With a site cut off, a quantile by `app` lacked the app that only that site had. It was not usable at the zone's owner, and was usable at the other coordinator.

**Cause.** `LastTallies` wrote its keys as a server's own, which have no edges. So the cells of histograms and the bins of quantiles reached peers without them.

**Fix.** It writes the whole key. **Test.** `LostReportsTest.everyCoordinatorKnowsTheHistogramsThatAZoneHasLost`.
