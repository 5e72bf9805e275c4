# Bug 1810: an offset or a hung read stretched the gap that a window bridged

Found by an independent test of the agent's inputs, and a check of a record of clients' requests.

**How it showed.** `rate(x[20s] offset 70s)` was bounded at 260 for 1,000 across a gap of 14 s.

**Cause.** The limit was a fifth of the window plus the offset, and gaps were measured between the beginnings of reads.

**Fix.** The limit is a fifth of the window, and an outage lasts until the next read has ended. An offset keeps its history, and is unknown while it passes the outage. A first attempt restarted the window alone, but the offset then bridged the hole in its results, as the fuzzer showed.

**Test.** `LostSamplesTest.anOffsetDoesNotLengthenTheGapThatItsWindowBridges`.

**Cost.** None beyond those unknown answers.
