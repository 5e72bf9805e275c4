# Bug 113: a backup could not be restored as it was

**How it showed.** Ten queries of the greatest length made every restore fail as too large. A retired server that the inventory lists came back with its agent's old labels as the inventory's.

**Cause.** Commands were filled by count and not by size. The backup had one entry for both what the inventory says of a server and what the roster has kept of it.

**Fix.** `Batches` halves any command that would not fit, of queries or of sources. A backup has the inventory as it is, and the retired servers in a list of their own.

**Cost.** A backup with the new list `retired` needs version 6, for the command `RestoreRetired`.

**Tests.** `BackupTest.longQueriesAndRetiredSourcesComeBackAsTheyWere`.
