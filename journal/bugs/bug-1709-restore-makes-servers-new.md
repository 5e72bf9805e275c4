# Bug 1709: after a restore, a restarted server counted as new

Shown on real processes by an independent test of the operator's tools.

**Cause.** Agents enrol in the empty catalog before the restore, so each run was told that it was its id's first, and used partial windows.

**Fix.** The zone's owner tells its relays which ids a restore has brought back, and their orders take the word back. To withhold it until the catalog has a query was rejected: a new cluster would wait for whole windows.
An agent of an earlier release ignores the correction. [Bug 2126](bug-2126-restore-took-back-newness-in-part.md) mended the rest.

**Test.** `restored-server.test`.

**Cost.** A list in `RunRecords`, and a bit in an order's id.
