# Bug 1661: answers stayed bounded just after a twin was launched

**Open.** On crowded cores, up to four answers stayed bounded after a second agent with the same id was launched. Give a server work only once its agent is ready.

Seen twice in [the scripts of earlier bugs](../scripts-of-earlier-bugs.md).

**Test.** `FirstAnswersAfterAChangeTest.noneIsBoundedOnceATwinHasGreeted` is expected to fail. The first beat after the launch is bounded even in the simulation, so a slow start is not all of it.

**Likely cause.** Until the first agent is heard again, a twin with the same config looks like a restart, which counts at once. To wait would widen every restart. No fix has been tried.
