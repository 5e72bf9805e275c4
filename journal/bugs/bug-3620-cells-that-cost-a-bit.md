# Bug 3620: a digest's cells cost a bit each, and counted as no work

A zone's digests may touch 1.2 million values a second. The cells that a digest lists were not counted, since each took at least a byte, and a link's bytes are limited.
As [steps](../steps.md), 10,000 unchanged cells take 1,258 bytes. So a relay that had been taken over could have eight times as many read, until the limit on its time broke its link.

**Mend.** The cells beyond one for each byte count as work. Counting them all was rejected: an honest zone whose centres do not all fit could then pass the limit. An honest cell takes about two bytes, so it costs what it did.

**Test.** `HostileDigestTest.eachCellOfAnUpdateCostsAByteOrAStep`. It was found by reading, and was not tried with a real link.
