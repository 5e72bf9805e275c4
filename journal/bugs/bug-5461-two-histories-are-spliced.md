# Bug 5461: after a rollback, two coordinators spliced histories and disagreed for good

**Found by** an independent test of the disks.

**How it showed.** One coordinator was cut off from the catalog, whose host went back to a snapshot with the other. The first confirmed a list that lacked the second's acknowledged put.
After 800 writes and healing, one listed 16 queries and the other 7, and nothing warned.

**Cause.** Peers compared only the founding, the losses and the index. So they agreed across two histories, and copied one's entries onto the other.

**Fix.** [A position names its history](../positions-name-their-history.md). Peers tell each index with its entry's fingerprint, and a coordinator shows its signed position to each peer that dials it, as a relay does.

**Cost.** Eight bytes in each position. While the catalog is down, a coordinator does not agree with a peer that is behind its own snapshot or over 16,384 entries behind.

**Tests.** `TwoHistoriesTest`, `WitnessesTest.aPeerThatCannotReachTheCatalogShowsThatItWasRolledBack` and `RollbackTest.whatWasCopiedFromAPeerIsDemandedOfTheCatalog`.
