# Bug 6351: a test of links leaked its UDP ports, and timed out now and then

Found by CI, and traced by an independent reading of the checks.

**How it showed.** `TcpLinksTest.aDistantPeerIsSentDatagramsToo` timed out once, on a commit that had just passed.

**Cause.** The tests closed their event loops and not their links, so each kept its UDP port. A later end that was given such a number for TCP fell back to TCP alone, as designed, and the test waited for a datagram.

With only 64 ports to choose from, three runs of three failed so, with 12 to 15 warnings of a port in use. The log of the run that failed in CI was cut, so it is not proved to have had that cause.

**Mend.** The tests close every end. With 64 ports, none of three runs then lacked a datagram. `aBacklogOfConnectionsIsAcceptedInOneTurn` cannot run with so few ports. It leaked one too, and now closes it.

**Cost.** None. No timeout changed.
