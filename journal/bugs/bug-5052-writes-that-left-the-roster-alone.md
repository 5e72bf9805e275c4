# Bugs 5052 and 5060: a write that left the roster alone was not held for a cut-off region

**Found by** an independent test of regions.

**How it showed.** An inventory that listed only enrolled servers got a 200 during a cut (5052), and so did the end of the maintenance of a server that had said goodbye (5060).
The region then gave bounded sums without a server that had to count.

**Cause.** A write was held only if it changed the roster, or rested a server that had a record. But a region that is cut off amends its roster by the inventory and the windows themselves.

**Fix.** A client's write is held in every zone unless `HoldRules` lists a narrower rule for it. A window is held for the servers that it had as well as those that it has, and in every zone if one of them has no record.

**Cost.** A deploy that stops its server with a goodbye cannot end its window while any region is cut off. The window still expires.

**Tests.** `PendingWritesTest.aChangeOfTheInventoryIsPendingThoughItsServersAreEnrolled` and `aChangeOfAWindowIsPendingThoughItsServerHasSaidGoodbye`.
