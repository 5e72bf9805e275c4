# Bug 1874: plain reads went back in time after a put

Found by an independent test of the clients.

**How it showed.** A timestamp went back by 710 ms between coordinators.

**Cause.** A stand-in for a missing answer could be dated between beats, and was not recorded.

**Fix.** Stand-ins are recorded like other answers.

**Test.** `LargeClusterTest.plainReadsOfAReplacedQueryNeverGoBack`.

**Cost.** Such a read writes to the catalog.
