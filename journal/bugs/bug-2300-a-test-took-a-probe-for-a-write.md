# Bug 2300: A test took the client's probe for its write

Found by CI.

**How it showed.** `LateWritesTest.otherKindsOfWriteCannotUndoLaterOnesEither` ran into its limit of 90 s, in two of seven runs.

**Cause.** The test's stand-in for a paused coordinator answered one read, and took the next connection for the restore. The client's probe
of `/readyz` races the restore, and each race that it won doubled the test's wait. The product was not at fault.

**Fix.** The stand-in, `WriteHolder`, answers every read and holds the first write, on whichever connection they come. The test's assertions
and its limit are unchanged.

**Test.** `LateWritesTest`, whose case then passed 26 times of 26.

**Cost.** None.
