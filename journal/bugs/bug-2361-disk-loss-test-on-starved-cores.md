# Bug 2361: `CatalogDiskLossIT` had unacknowledged writes on starved cores

Found by one run of CI that shared its cores, in which 15 writes were not acknowledged. Its processes' logs were not kept.

**Cause.** The test kills each member 8 s and 6 s after it has restarted the one before, whether or not that one is back. With 60 busy loops on its three cores it failed at the same line, with 128 writes.
With 24 and with 60, the first member was still starting when the other two were killed, and logged that neither answered. So all three were down at once, and clients, which retry for 30 s, gave up.
The members served 7 s and 20 s after the last had opened its ports. None logged that it was unlisted or a stranger, so the rules of bugs 2125 and 2129 played no part.

**Fix.** None, since a catalog with no majority rightly takes no write. The test is unchanged, and needs cores of its own.

**Test.** It passed four times in four on three cores, three of them beside other work. In 50 rounds of the same kills in quick succession, without TLS, the members always served within about 6 s.
