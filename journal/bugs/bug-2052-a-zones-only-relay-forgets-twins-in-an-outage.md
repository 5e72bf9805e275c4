# Bug 2052: a zone's only relay forgets twins in an outage

**Open.** After a zone's only relay was cut off, paused, or restarted with the coordinator, an answer can be bounded with one of two twins for a beat or two. Give each agent its own id: `leeway status` warns of twins.

Found by an independent test of the fixes of membership, with real processes. It is what remains of bug 1835.

**How it showed.** After a cut of 10 s or a pause of 9 s, a sum over twins of 200 and 400 was bounded at one of them. It did not show with two relays.

**Cause.** `TwinDetector`'s doubt lapses while the relay hears nobody, and a relay inherits no doubt from itself.

**Test.** `ReturningRelayTest.twinsStayMissingThroughOutagesOfTheOnlyRelay`, which is expected to fail.
