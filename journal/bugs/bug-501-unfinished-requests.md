# Bug 501: unfinished requests with no token made a coordinator run out of memory

Found by the review of security that examined bbc28c73.

**How it showed.** About 4,000 connections each sent a request line of 64 KB and 2,700 tiny headers, and never finished. A coordinator with a 2 GB heap ended with `OutOfMemoryError` in 27 s.

**Cause.** The HTTP decoder kept half a megabyte for each, and `Connections` counted only bodies and replies. It also did not know whose a connection was, so whoever filled a limit cost the others their connections.

**Fix.** `HeadMeter` prices all that goes into a connection's decoder and is no body: request lines, headers and trailers, finished, pipelined or neither. That has a limit of its own.
Each connection is charged to the token that it last showed, or to the strangers. When connections, heads or bodies pass their limit, `SharedLimit` closes a connection of the client that holds most, and strangers go first.

**Test.** `StrangerTest`, in which an older request with a token must outlast the strangers, and `SharedLimitTest`.

**Cost.** Each byte that a client sends is scanned twice for line ends. At 20,000 connections an old one is now closed, where the new one was refused.

**Attack.** A review reran the script, which is clean, and then stopped before HTTP. 15,000 connections that each sent half a TLS hello took 0.5 GB outside a coordinator's heap of 512 MB at the API, and as much again
at the port for links. 15,000 whole hellos at once held the coordinator's thread, and a healthy zone was `zone_silent`. Nothing counted a connection before its handshake.
`Newcomers` now allows 2,000 at each port, and closes the oldest of the host that has most (`StrangerTest.ofUnfinishedHandshakesTheBusiestHostsOldestIsCutOff`).
If over 2,000 honest handshakes are under way at once, the oldest must dial again.

A second review turned that limit against honest hosts, which is [bug 850](bug-850-strangers-at-many-addresses.md).
