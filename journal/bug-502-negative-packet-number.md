# Bug 502: two datagrams under one server's key halted a relay

**How it showed.** A server answered a challenge with a packet numbered -5. The relay, or the coordinator that had it built in, exited with status 70.

**Cause.** A session's first packet was not checked against the replay window, which threw on a negative number. The ports caught only `MalformedMessageException`, so any other exception from a decoder halted the process.

**Fix.** `Packet.open` refuses a negative number. `UdpPort`, `LinkDatagrams` and `AgentLoop` drop a datagram that causes any exception, and `TcpLink` ends the link, which discards its session. The exception is logged.

**Test.** `PacketCodecTest.aSessionCannotBeginWithANegativeNumber`, `UdpPortTest`, and `TcpLinksTest.anyOtherExceptionFromAFrameCostsOnlyItsLink`.

**Cost.** None.
