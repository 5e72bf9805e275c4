# Bugs 5454 and 5457: old disks were served if they were from before a restore, or at a new address

**Found by** an independent test of the disks.

**How it showed.** Ten acknowledged queries were gone, and an answer went by a replaced revision, though both `state_dir`s and a running relay had seen the writes.
In 5454 two members of three had their volumes from before a restore. In 5457 a lone member's snapshot was started on a new host.

**Cause.** A witness counted only for the same founding at some of the same addresses.

**Fix.** A position of the same founding binds at any address. One of another founding binds if it was read from some of the same members, and was written after the shown catalog was founded.
Accepting the loss gives that founding up, which the catalog records beside the mark.

**Cost.** A copy that is made on purpose needs `accept-loss` if it is given the original's `state_dir` or relays. So do the real disks, if an empty catalog was founded on their members by mistake and a coordinator used it.
We did not ask whether that catalog took clients' writes, since agents are acknowledged too.

**What is left.** Disks from before a restore, at wholly new addresses, look like another cluster's catalog.

**Tests.** `RollbackTest.disksFromBeforeARestoreServeOnlyOnceTheLossIsAccepted` and `anOldDiskAtAnotherAddressServesOnlyOnceTheLossIsAccepted`.
