# Bug 6760 and 6761: maintenance of servers with unlike profiles hung the coordinators

Found by an independent test of the mends of mass events.

**How it showed.** Each of 5,000 servers had a disk with a name of its own, and 400 alerts selected them all. Once they were in maintenance, another site's sum was bounded at 3 of 22 beats. With one name for all disks it was bounded at all 22.

**Cause.** The mend of [bug 5501](bug-5501-a-region-in-maintenance-hangs.md) tested each kind of server once. A kind included the values of labels, so each of these servers was one.

**Mend.** Kinds go by names alone. Values can only rule series out, so the search within a kind ends at the first selected server whose values do not.

**Still open (6761).** An alert that asks for a value which none of them lists still tests each unlike profile. A unit test shows that, and it was not tried on real processes.

**Test.** `RestingHoldersTest`.

**Cost.** None.
