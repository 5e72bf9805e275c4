# Bug 1268: the fix of 1264 let one signed histogram make every query of its sum unknown

Found by a test of that fix, with real processes. No release had it.

**How it showed.** One series of a StatsD histogram had values of both signs. The rate of another series' sum, and the `delta` of its own, were unknown in every answer.

**Cause.** A fall made the whole metric unknown, for every function.

**Fix.** A scrape names the series that fell, and only a `rate`, `irate` or `increase` that selects one of them starts again.

**Test.** `InstrumentsTest.aSumThatFallsRestartsOnlyTheWindowsThatWouldReadItAsAReset` failed before. It replaces the first test of 1264, which demanded the wider doubt.

**Cost.** None.
