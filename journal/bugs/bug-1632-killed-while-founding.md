# Bug 1632: members that were killed while founding a catalog waited for ever

Found by reading, and shown on real processes by an independent test of the catalog.

**Cause.** One member had joined the first epoch and two had not, which looked like two emptied disks.

**Fix.** The founding goes on if no member has any write and a majority has promised an epoch. An emptied folder has no promise, so two of those still stop the catalog.

**Test.** `MembershipTest.membersThatWereKilledWhileFoundingGoOn`.
