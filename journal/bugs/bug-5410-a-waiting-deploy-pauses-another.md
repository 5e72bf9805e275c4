# Bug 5410: a waiting deploy ended another's maintenance

Found by an independent test of the API. One token held a window and extended it, while another kept trying the same name and was refused. The holder's extensions then failed, and its window ran out.

**Cause.** A stale try made the last writer pause until the other token had written, although that one could never succeed.

**Fix.** A try at another token's window is owed no turn. A pause also ends when the other's write fails for a reason of its own. It costs nothing.

**Tests.** `WriteOrderTest.aTokenThatMayNotChangeAWindowNeverMakesItsHolderPause` and `WriteOrderTest.aPauseEndsOnceTheOtherTokensWriteHasFailed`.
