# Bug 1705: a coordinator on a slow link received 117 MB of a log of 4.6 MB, and never caught up

Shown on real processes by an independent test of the catalog's storage.

**Cause.** Each read was repeated at every member, given up by its age, and asked for again behind its own reply.

**Fix.** No read is given up while it is on its way. A backlog goes to another member only if the first falls silent.

**Test.** `ZooKeeperLogTest.aReaderOnASlowLinkFetchesALongLogOnce`.

**Cost.** A coordinator that is catching up waits 1.5 s longer for a paused member.
