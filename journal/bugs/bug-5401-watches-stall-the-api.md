# Bug 5401: one token's watches stopped the API

Found by an independent test of the API's callers.

**How it showed.** Sixty clients of one token opened a watch of 180 queries of 990 groups. `/healthz` took 28 s. On version 14 it took 4 s, with most of the watches refused.

**Cause.** Each stream encoded all the answers again, on the API's loop. A token was charged at most 100 ms for a piece of work, so long work was never refused.

**Mend.** An answer is encoded once for all streams, when the first has room for it. A token is charged the loop's processor time in full, which leaves out pauses. The loop's first half second is free, since its code is cold.

**Tests.** `LoopSharesTest.longWorkIsChargedInFull` and `WatchStreamsTest.aStreamThatOpensSharesTheBytesOfTheLatestAnswer`.

**Cost.** The bytes of each watched query's latest answer are kept until the next.
