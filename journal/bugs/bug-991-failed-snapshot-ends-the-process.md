# Bug 991: closing a member during a snapshot ended the process

Found when the server's tests died.

**How it showed.** The JVM of the server's tests died once, with exit code 10.

**Cause.** That is ZooKeeper's code for a snapshot that failed, which it answers with `System.exit`. A member that is closed interrupts its threads, and an interrupted sync fails.
The log of that run does not show which snapshot failed, but an interrupt gives the same exit every time.

**Fix.** `MemberDisk` throws the failure unchecked, so ZooKeeper abandons what it was doing and does not exit. As after any failed write, the disk refuses all others, and the member stops and says why.
To make ZooKeeper's exit do nothing would have let a follower acknowledge a snapshot that it had not written.

**Test.** `MemberDiskTest`. Without the fix its JVM exits with code 10.

**Cost.** None.
