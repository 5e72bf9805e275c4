# Bug 520: `inventory load --every` hung on one stalled reply

**How it showed.** After a server sent its headers and no body, there was no further load and no message.

**Cause.** The JDK's timeout for a request ends at the headers.

**Fix.** The 30 s now cover the whole exchange, which is then cancelled.

**Cost.** None.

**Tests.** `DiscoveryFilesTest.aReplyThatStallsAfterItsHeadersFailsInTime`.
