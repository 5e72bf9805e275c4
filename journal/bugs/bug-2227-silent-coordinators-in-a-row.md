# Bug 2227: a Java watch was slow to leave the last of several silent coordinators

Found by an independent test of the clients.

**How it showed.** When five addresses fell silent 2 s apart, the watch had no answer for 6 s, though a sixth could serve it.

**Cause.** A watch may doubt a slow stream three times, and then once in 6 s. Doubts that proved right counted too.

**Fix.** If another stream is heard while the doubted one is still silent, the next doubt need not wait.

**Test.** `WatchTest.leavesEachOfManySilentCoordinatorsAtOnce`.

**Cost.** Where every stream keeps stalling while new ones open, a watch can connect about once a second.
