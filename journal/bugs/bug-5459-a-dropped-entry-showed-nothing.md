# Bug 5459: a coordinator gave up the only copy of writes, once the old catalog had been compacted

**Found by** a reading of the journal, and shown by an independent test of the disks.

**How it showed.** A coordinator was paused while the catalog went back to a snapshot and took 800 writes. It woke, loaded the catalog's snapshot over ten acknowledged queries, and saved no backup.

**Cause.** The entry that it had last read had been dropped, and a dropped entry was taken for the same one.

**Fix.** Each snapshot is named together with an [outline of the log](../positions-name-their-history.md), with which any earlier position is compared.

**Cost.** Up to 20 kB for each snapshot, and one more read when a position's entry has been dropped. A snapshot of version 13 has no outline.

**Tests.** `RollbackTest.aLossIsFoundThoughTheOldCatalogHasSinceDroppedTheEntryAtItsIndex` and `OutlineTest`.
