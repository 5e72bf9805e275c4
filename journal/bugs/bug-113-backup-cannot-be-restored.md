# Bug 113: a backup could not be restored as it was

Found by the reviews of the catalog and of membership and operations that examined bbc28c73.

**How it showed.** Ten queries of the greatest length made every restore fail as too large. A retired server that the inventory lists came back with its agent's old labels as the inventory's.

**Cause.** Commands were filled by count and not by size. The backup had one entry for both what the inventory says of a server and what the roster has kept of it.

**Fix.** `Batches` halves any command that would not fit, of queries or of sources. A backup has the inventory as it is, and the retired servers in a list of their own.

**The attack.** Backups of bbc28c73 and fa388a0 were restored twice each, and came back the same. One of 60,000 sources, as large an inventory and 5,000 queries took 13 s.
It found that a backup lacked the [marks of outliers](bug-207-forgotten-outliers.md), so after a restore a missing source was assumed inside a range that it had left. A backup now holds them, by their metrics' names.

**Cost.** A backup with the new lists `retired` or `outliers` needs version 6, for the commands `RestoreRetired` and `RestoreOutliers`.

**Tests.** `BackupTest.longQueriesAndRetiredSourcesComeBackAsTheyWere` and `RandomBackupsTest`.

**A second review** read how a restore is judged, begun and repeated, and found only [a gap beside it](bug-110-reserved-rankings.md).
