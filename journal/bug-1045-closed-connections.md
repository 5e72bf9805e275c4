# Bug 1045: `connections` counts those that their peers have closed

This bug is open.

**How it shows.** Found by a tester of the agent's inputs, with real processes. With 500 sockets in `CLOSE_WAIT` and 4 established, `connections` was bounded at 504. `HostInputTest.aConnectionThatItsPeerHasClosedIsNotEstablished` shows it.

**Cause.** It is the kernel's `CurrEstab`, which SNMP defines to include that state, as recent kernels do. No other counter has it apart.

**An attempt.** Only a listing of every socket tells them apart. Reading `net/tcp` and `net/tcp6` took 39 ms with one socket and 103 ms with 18,000. At each sample that is 4% of a core on an idle host, and about 40% with 100,000 sockets, where an agent now takes about 1%.
From 18,000 sockets it also takes longer than the 100 ms by which a sample leads the beat. So it was not built. The kernel's netlink interface can filter by state, but Java 17 cannot reach it without native code.
