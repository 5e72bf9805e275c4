# Bug 5411: an instant query with a time waited for the disk

Found by an independent test of the API's callers.

**How it showed.** With the disk hung and eight graphs open, an autoscaler's poll took 11.6 s and failed.

**Cause.** A client's own "now" is always past, so the read queued behind reads of the disk.

**Mend.** A read of the last 30 s tries memory first, outside that queue.

**Test.** `RecordedNamesTest.aRecentInstantIsReadFromMemoryAlone`.

**Cost.** A recent read that memory cannot serve searches it twice.
