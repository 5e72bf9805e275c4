# Bug 1370: a test of a flood failed now and then, because its JVM had stopped compiling

Found by a full run of the tests.

This was a fault of the build, and not of Leeway.

**How it showed.** `JoinTest.answersStayRightAndKeepComingDuringAFloodWithAStolenToken` gave up waiting for bounded answers. Its relay took about 20 ms for each key that it gave, where it takes about 1 ms.

**Cause.** The tests run with only the first compiler, for which the JVM keeps 48 MB of compiled code. The tests of `coordinator/server` had outgrown that, and the JVM said that it had disabled its compiler. The key exchange was then interpreted.

**Fix.** The tests' JVMs, and Maven's, have 240 MB, as a JVM has by default. The test is unchanged.

**Test.** None. The warning `CodeCache is full` in a run's log shows it.
