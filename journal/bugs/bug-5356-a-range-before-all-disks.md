# Bug 5356: a range was assumed before every disk had been read

Found by a review of admitted faults, and shown by an independent test of agents and relays. A server died at 500 in a stall of the catalog, and everything was killed. A coordinator with an empty folder started first, and gave [99, 199] for 599 until its peer came with the mark.

**Cause.** A new coordinator trusted a zone's ranges once it had heard the zone, though the new relay had never heard the dead server.

**Fix.** Each coordinator tells its peers the revision from which the catalog has its disk's marks (`RecordedZones`). Until a new one has that from every listed coordinator, it assumes no range of a server that has been silent at every beat since its start. A peer that vouches for the zone ends the wait, so a rolling restart has none.

[An earlier attempt](bug-1617-mark-is-lost-with-the-coordinators.md) opened such servers until they were heard, which for a dead one is never. This ends when the last disk has been read.

**Cost.** After a restart of everything, a coordinator that stays down leaves the servers that were already dead open, until it is forgotten. A partial has one more bit for each zone. [`OwnRanges` changed](../changed-checks.md).

**Test.** `UncheckedRangeTest.aDeadServerIsOpenUntilEveryCoordinatorHasHandedInItsMarks`.
