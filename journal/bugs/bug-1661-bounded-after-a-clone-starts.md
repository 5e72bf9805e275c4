# Bug 1661: answers stayed bounded just after a twin was launched

Seen twice in [the scripts of earlier bugs](../scripts-of-earlier-bugs.md).

**How it showed.** On crowded cores, up to four answers stayed bounded after a second agent with the same id was launched.

**Cause.** Until the first agent was heard again, a twin with the same config looked like a restart, which counts at once. If the twin reported first, that beat was bounded.
Any earlier answers came before the twin's process had greeted a relay, which no design can see.

**Fix.** When a new run greets from another address while the last one's lease still holds, the relay asks that one to speak. If it does, they are twins within a round trip.
To wait for it instead would widen every restart.

**Test.** `FirstAnswersAfterAChangeTest.noneIsBoundedOnceATwinHasGreeted`.

**Cost.** One datagram at a quick restart.
