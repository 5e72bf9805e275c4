# Bug 502: two datagrams under one server's key halted a relay

Found by the review of security that examined bbc28c73.

**How it showed.** A server answered a challenge with a packet numbered -5. The relay, or the coordinator that had it built in, exited with status 70.

**Cause.** A session's first packet was not checked against the replay window, which threw on a negative number. The ports caught only `MalformedMessageException`, so any other exception from a decoder halted the process.

**Fix.** `Packet.open` refuses a negative number. `UdpPort`, `LinkDatagrams` and `AgentLoop` drop a datagram that causes any exception, and `TcpLink` ends the link, which discards its session. The exception is logged.

**Test.** `PacketCodecTest.aSessionCannotBeginWithANegativeNumber`, `UdpPortTest`, and `TcpLinksTest.anyOtherExceptionFromAFrameCostsOnlyItsLink`.

**Cost.** None.

**Attack.** The script is clean. The fuzzers' new targets `relay-port` and `link-port` go through the real ports, and `relay-port`'s seeds fail if the check of the number is taken out. The seeds and distortions had never used version 6, and now do.
`tally` found that a relay's count with no whole number in it made `Distribution.quantile` throw, which is mended. By reading, an agent went on with whatever a datagram's exception had half changed. It now makes its state anew, as `AgentLoopTest.aBugThatADatagramMeetsCostsWhatItMayHaveHalfChanged` shows with a planted exception.
