# Stopping replayed datagrams without clocks, disks or extra messages

**The problem.** A tag proves who wrote a datagram, and not when. Reports name their instant, so an old one renews no lease. But
an old `Hello` displaces the live run, whose next report then makes it look like two agents with one id; and an old `ReportRequest` moves an agent's reports to
whoever replays it. Agents' wall clocks may be wrong, neither end has a disk, a standby must take over within a beat, and there
is no budget for messages in the steady state.

| option | why not |
| --- | --- |
| a timestamp and a window | An agent learns the time from these very datagrams, and a restart forgets the window. |
| a counter in each direction | It starts again at a restart, and then so can a recording. |
| DTLS for each source | 60,000 handshakes in one takeover. Our TLS handshakes cost about 7 ms of CPU each, warm: minutes in all. |
| the standby shares the active relay's sessions | A second replication protocol, and still nothing for a restart. |
| **a nonce from each end, a counter under them, and a challenge for anything else** | chosen |

The challenge is also the handshake, and the challenged datagram is sent again by the seal itself, so the state machines are
unchanged. An agent greets both relays when it starts, so a standby usually has a session before it needs one.

**Cost.** 60,000 sources in shuffled order, one thread, CPU time, the median of 21 rounds, on a Xeon with SHA instructions. The
reports had no readings, so the differences matter more than the totals.

| | plain | sealed |
| --- | --- | --- |
| encode and send | 0.46 µs | 1.62 µs |
| receive and decode | 0.17 µs | 1.52 µs |
| bytes | 35 | 76 |
| heap for a source, both ends together | 0 | 1.3 KB |

So a beat costs all the relays together 80 ms of CPU more. Refusing costs 0.8 µs for garbage, 1.4 µs for a forgery and 1.6 µs for
a replay; nine million of them grew the heap by 31 KB. Each thread keeps one `Mac` and keys it for each packet. We did not try one
for each source.

**What we got wrong on the way.**

- We first meant to limit challenges by rate. A flood of replays would use up the budget and shut out an agent that restarts.
  `ReplayCache` answers each distinct packet once instead.
- A challenge made its receiver send its last datagram again, however old and however often. The other relay will challenge any
  copy, so an attacker could have kept an agent sending, or revived a standby's stale `ReportRequest`. `SentDatagram` allows twice, within a second.
- The flood test first demanded no reply to any replay. It failed, rightly: a restarted agent cannot tell a recording from a
  takeover. It now demands no reply to garbage or forgeries, and to replays only challenges, from that one agent, and fewer than
  the packets recorded. SECURITY.md lists this.

A datagram that is sent again keeps its first timestamp, so an agent's first interval for the time is one round trip wider than it need be.
That is safe, and lasts until its next check of the time.
