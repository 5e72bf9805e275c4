# Bug 1680: no test cut the power, so a missing sync would have passed

Found by reading. An independent test of the catalog's storage then cut the power, and lost nothing.

**Fix.** `PowerLossIT` leaves one and three members only the names and bytes that they had synced. Its control, in which syncs do nothing, loses writes.
The two races that [the guard against old disks](../catalog-old-disk.md) allows for are still forced by no test.

**Cost.** The test needs a C compiler, and is skipped without one.
