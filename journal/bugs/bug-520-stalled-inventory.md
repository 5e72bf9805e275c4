# Bug 520: `inventory load --every` hung on one stalled reply

Found by the review of membership and operations that examined bbc28c73.

**How it showed.** After a server sent its headers and no body, there was no further load and no message.

**Cause.** The JDK's timeout for a request ends at the headers.

**Fix.** The 30 s now cover the whole exchange, which is then cancelled.

**The attack.** The original case was run again with the real 30 s. The loader said why it had failed, and its next load added the new server.

**Cost.** None.

**Tests.** `DiscoveryFilesTest.aReplyThatStallsAfterItsHeadersFailsInTime`.
