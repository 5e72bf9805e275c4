# Bug 6762: an `absent` paged in the second of two maintenance windows

Found by an independent test of random maintenance windows.

**How it showed.** A server's window was ended, and another was started at once. The `absent` of its series fired throughout the second one, though the server had them all along.

**Cause.** The start of a server's maintenance was dropped only if the latest roster had no window for it. So the second window kept the first one's start. The series had been seen since then, which was taken to mean that another server had had them last.

**Mend.** The start is also dropped once the server's window is seen to end, or the server is heard in service.

**Test.** `QueryScriptsTest.anAbsentWaitsForAServerThatWasBackForAMomentBetweenTwoWindows`.

**Cost.** None.
