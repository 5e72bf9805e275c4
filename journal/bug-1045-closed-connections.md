# Bug 1045: `connections` counted those that their peers had closed

**How it showed.** Found by a tester of the agent's inputs, with real processes. With 500 sockets in `CLOSE_WAIT` and 4 established, `connections` was bounded at 504.

**Cause.** It was the kernel's `CurrEstab`, which SNMP defines to include that state, as recent kernels do. No other counter has it apart.

**Fix.** `TcpConnections` lists every socket, in `net/tcp` and `net/tcp6`. If that takes over half an interval, `connections` alone is unknown. After five such samples in a row it is tried every 30 s.

**Test.** `HostInputTest.aConnectionThatItsPeerHasClosedIsNotEstablished` failed before.

**Cost.** It is large. A listing took 39 ms with one socket and 103 ms with 18,000, on a host with a large table. At one sample a second that is 4% of a core when idle, and by extrapolation 40% with 100,000 sockets, of any state.
Beyond about 130,000, `connections` is unknown at the default interval. From about 18,000 the whole of `[host]`'s sample misses the beat that it was taken for, so answers have the one before.
A listing is not taken at one instant, so a connection that opens or closes during it may count or not. The kernel's netlink interface can filter by state, but Java 17 cannot reach it without native code.
