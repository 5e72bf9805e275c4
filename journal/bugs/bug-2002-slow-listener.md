# Bug 2002: a slow Java listener got only expired answers

Found by an independent test of the clients.

**How it showed.** A listener that was slower than its stream fell ever further behind.

**Cause.** The client read the socket only as fast as the listener returned, so old answers waited in the sockets' buffers, where no newer
one replaced them.

**Fix.** After each 200 ms that a listener has spent on answers, the stream is read for 20 ms, and only the newest answer of each query is
kept for it. A second thread for the listener was rejected, since all of a watch's state belongs to one executor.

**Test.** `WatchTest.aSlowListenerSkipsToTheNewestAnswer`.

**Cost.** An answer can wait 20 ms for a listener that has been busy.
