# Bug 1264: a negative value made a histogram's whole sum a rise

Found by a test of the clients and inputs, with real processes.

**How it showed.** A StatsD timer of 20 ms with a long history got one value of -2,000 ms. Its mean over 10 s was bounded at 8.2 s for a window, and its alert fired.

**Cause.** The value lowered `_sum`, and a total that falls is read as a reset, as in [1043](bug-1043-negative-amount.md). OTLP's histograms and summaries had the same fault.

**Fix.** A sum that falls without a reset starts again the windows that would read it as one. The first form of this caused [1268](bug-1268-signed-histogram.md). The count and the buckets are not affected. A page's sums are still read as Prometheus reads them.

**Tests.** `InstrumentsTest.aSumThatFallsRestartsOnlyTheWindowsThatWouldReadItAsAReset` and `OtlpFallingSumTest` failed before.

**Cost.** The `rate`, `irate` and `increase` of a sum that often falls are never known.
