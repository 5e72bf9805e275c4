# Bug 2052: a zone's only relay forgets twins in an outage

After an outage of a zone's only relay, an answer was bounded with one of two twins for a beat or two.

Found by an independent test of the fixes of membership, with real processes. It is what remains of bug 1835.

**How it showed.** After a cut of 10 s or a pause of 9 s, a sum over twins of 200 and 400 was bounded at one of them. It did not show with two relays.

**Cause.** `TwinDetector`'s doubt lapses while the relay hears nobody, and a relay inherits no doubt from itself.

**Fix.** A time in which no twin was heard ends no doubt. An agent that was last told of a twin says so in its hello, since nobody else remembers that
through a restart of both the relay and the coordinator. That takes an agent of version 11.

**Test.** `ReturningRelayTest.twinsStayMissingThroughOutagesOfTheOnlyRelay` and `twinsStayMissingAfterTheOnlyRelayHeardNeither`.

**Cost.** A server whose twin stopped during the outage is missing for four leases after it.
