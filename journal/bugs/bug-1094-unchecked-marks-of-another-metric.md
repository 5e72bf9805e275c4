# Bug 1094: a metric that was declared again had another metric's unchecked servers

Found by the simulation, seed 3301045 with `--hardship CHANGING_RANGES,DELETED_METRICS,MOVED_SERVERS`, during the review of the check for [bug 1065](bug-1065-narrowed-range-of-a-silent-server.md).

**How it showed.** A metric was deleted, another took its index, and the first was declared again. For a beat, silent servers that had been heard inside its range left an end open. The answer was true.

**Cause.** The catalog keeps its marks by the latest index. They were read by the index in the instant's roster, which was older.
A relay's session with the old index could also clear the new index's mark, while it set the mark of an outlier at the old one.

**Fix.** The marks of unchecked servers are read by the latest index, and only a session that has that index clears them.

**Test.** `HardshipTest.aMetricThatIsDeclaredAgainKeepsItsOwnUncheckedServers` is that seed.

**Cost.** None.

**Attack.** By reading, the marks of outliers are still read and set by the older index for that beat or two. The unchecked mark covers the metric that moved meanwhile, and the metric that took its index may gain a mark, which only widens.
