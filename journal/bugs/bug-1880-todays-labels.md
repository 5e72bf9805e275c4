# Bug 1880: a range put today's labels on past values

Found by an independent test of the clients.

**How it showed.** After a server had moved or been retired, its past had the new site, or none.

**Cause.** Servers' labels came from the latest roster.

**Fix.** A kept answer has its servers' labels, from the roster of its instant.

**Test.** `PastRangesTest.aRetiredServersPastKeepsItsLabels`.

**Cost.** A look-up for each listed server on the history's thread, and 120 bytes of the history for each when the list changes.
