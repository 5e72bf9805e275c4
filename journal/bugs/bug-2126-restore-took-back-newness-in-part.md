# Bug 2126: after a restore, a restarted server still counted as new

Shown on real processes by an independent test of the fix of bug 1709. A peak of 950 was bounded at 10, a rate of 100 at 37, and the restored pages ended.

**Cause.** The agent went on believing that no earlier run had other metrics, and kept its results until the next scrape. And only the relays that were up during the restore heard of it.

**Fix.** The agent takes the whole belief back, and withdraws its results at once. The catalog keeps the ids until their runs end, and each relay gets them with its records.

**Test.** `LostSamplesTest.aServerThatTurnsOutNotToBeNewMayHaveLostAnyMetric`, and `RecordedRunsTest.aRunIsKnownToBeOfARestoredIdUntilItEnds`.

**Cost.** A list at the end of a snapshot. After a restore, a server in its first run is unknown until its next scrape. Agents must be upgraded.
