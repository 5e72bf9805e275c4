# Bug 6950: a last retry hid the wait

Found by the bench at 60,000 servers.

**How it showed.** In a cold start, 33 puts failed with "no coordinator could serve the request", each 30 s after it was sent. The bench sends a put again for as long as its error has a wait, and these had none.

**Cause.** The cluster had told each to wait, again and again. The client's timeout then ran out while one more attempt was under way, and the error was made from that attempt alone.

**Fix.** In both clients, the error keeps the last wait unless a whole round of coordinators has failed since. It costs nothing.

**Tests.** `RequestsTest.aRetryThatTheTimeoutCutsShortStillSaysWhenToTryAgain`, and its twin in `test_client.py`.
