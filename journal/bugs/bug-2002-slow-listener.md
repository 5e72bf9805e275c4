# Bug 2002: a slow Java listener gets only expired answers

**Open.** A Java listener that is slower than its watch's answers gets only expired ones. Hand slow work to another thread.

Found by an independent test of the clients.

**How it showed.** A listener that was slower than its stream fell ever further behind.

**Cause.** The client reads the socket only as fast as the listener returns, so old answers wait in the sockets' buffers, where no newer one
replaces them.

**Fix.** None has been tried. Reading apart from the listener, and keeping the newest answer of each query, should mend it.

**Test.** `WatchTest.aSlowListenerSkipsToTheNewestAnswer`.
