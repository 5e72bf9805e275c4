# Bug 5458: a restore confirmed the automatic retirements

Found by an independent test of the disks. One server of four had been retired, and a second was held back. After a restore it went too, and the sum was bounded without half the zone.

**Cause.** A backup lacked the unconfirmed retirements, which count against the limit.

**Fix.** It has them, and a restore brings back those whose servers have not returned. It costs nothing.

**Test.** `RestoreTest.automaticRetirementsStayUnconfirmedUnlessTheirServersHaveReturned`.
