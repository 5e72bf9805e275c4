# Lost packets: datagrams with parity beside the stream

## The problem

A fleet-wide answer needs about 300 digests, and partials of about 100 kB from each other coordinator, within about a second.
With 1% loss on two far links, `fa388a0` kept 16.6% of its fleet-wide queries bounded. TCP causes two separate delays:

- **A lost last packet.** A digest is one or two packets, and nothing follows it. Its loss is found by a timer, up to 0.7 s later.
  Among 100 far zones that happens at most beats.
- **The congestion window.** A partial is sent once a beat on a connection that is otherwise nearly idle. It takes several
  round trips even when almost nothing is lost.

## The candidates, on real packets

Each candidate ran between two network namespaces, through the bench's router, with 10 ms of jitter. The figure is the delay of
the slowest frame of a beat, as the median over beats, since that is what a fleet-wide query waits for. The brackets give the 99th
percentile of all frames. One run each, in ms; the path itself takes about 120.

| | 100 digests of 1.5 kB, 225 ms, 1% | the same, 3% | 6 partials of 100 kB, 215 ms, 0.1% | the same, 1% | packets for a digest, a partial |
| --- | --- | --- | --- | --- | --- |
| TCP with Cubic | 806 (425) | 875 (867) | 569 (1,006) | 1,713 (3,311) | 2.3, 70 |
| TCP with BBR | 811 (810) | 844 (869) | 228 (434) | 560 (1,040) | 2.3, 70 |
| the same, and a small frame 10 ms later to expose a loss | 419 (419) | 420 (422) | 230 (449) | 549 (732) | 3.3, 70 |
| every frame on two TCP connections | 125 (137) | 131 (132) | 231 (247) | 443 (534) | 4.7, 140 |
| QUIC, one stream (Netty with quiche, default settings) | 399 (391) | 550 (512) | 346 (808) | 565 (1,700) | 2.2, 87 |
| every frame on TCP and in datagrams | 129 (166) | 160 (160) | 129 (159) | 126 (235) | 4.3, 156 |
| **datagrams with parity, and TCP for what is not acknowledged** | 126 (152) | 153 (152) | 125 (156) | 125 (153) | 3.4, 93 |

Packets are those in the sending direction, handshakes included. At 3%, four links of 700 lost both SYNs, and are left out.
The program is `testing/tools/transports/run.py` at `d294bf6`, with arguments such as `100 1500 23 225 1`.

- Retransmission costs at least a round trip, however soon the loss is found. QUIC finds it sooner than TCP does, but still
  retransmits, has a congestion window too, and needs a native library. The simulation could not run it.
- Two connections are as good for digests, and much simpler. They double every count, and do nothing for partials.
- The last two rows are equally fast. The last sends a fifth to two fifths fewer packets, and was chosen.

## In the whole system

`./leeway replay --workload DIR --clock-error 1ms` at `c3e3b15`, on the first 80 s of `planet` with 60,000 sources and no faults.
Zones already belong to the nearest coordinator, and an answer already waits for late evidence. For "TCP only", `DatagramPath` was
patched to keep to the stream.

| loss on the worst links | transport | bounded | age p99 | messages | reports | of which parity and copies |
| --- | --- | --- | --- | --- | --- | --- |
| 1% | TCP only | 99.86% | 0.69 s | 0.48% | 2.69% | |
| 1% | datagrams | 99.86% | 0.30 s | 0.73% | 3.18% | 0.33% |
| 3% | TCP only | 99.82% | 0.80 s | 0.53% | 2.91% | |
| 3% | datagrams | 99.86% | 0.29 s | 0.75% | 3.32% | 0.42% |

So with near owners and a deadline that waits, TCP alone keeps answers bounded in a replay, where computing takes no time. What the
datagrams buy there is 0.4 to 0.5 s of age at the 99th percentile, which is the margin that a real coordinator needs. They cost about
half a point of reports. On `kestrel` no datagram is sent, and every figure is the same with the patch as without.

Real processes with 6,000 sources, `planet` with its faults, and 3% loss, on a busy machine (`./leeway bench`, at `3c2fd5c`): no offence,
99.1% bounded away from faults, and age 0.26 s at the median and 0.43 s at the 99th percentile. The worst such beat, when a
restarted coordinator rejoined, widened 228 of the 500 queries. Two runs with 60,000 sources were void, because the machine was overloaded and the replay of values fell behind.

## Decisions inside the design

- **Only the accepting end acknowledges.** A relay's acknowledgement of each heartbeat would be another message into a coordinator.
  So a coordinator sends its frames to relays both ways, which costs only outgoing packets.
- **A new path gets parity at once.** A link carries about ten packets a second, so it takes minutes to measure 0.1%. The estimate starts at
  0.5%, and a clean path reaches no parity after about 4,000 packets. A path that loses 3% has too little parity at first: in the 40 s runs
  above, 0.46% of its digests were over 100 ms late.
- **The round trip decides whether to use datagrams, and not the loss**, which TCP hides. Under 5 ms only the stream is used. Behind a
  nearby TCP proxy a path looks that short, and gets no datagrams.
- **Reed-Solomon, and not one XOR packet.** A block of 90 packets at 1% needs six parity packets. 
- **Datagrams are not paced.** A partial leaves as one burst. A rate limit for each link, and a return to TCP at 20% loss, stand in for
  congestion control. A path with a very small buffer was not tested.

## Other connections that cross the same links

They stay on TCP. In the 6,000-source run above they crossed only links with 0.1% loss.

- **The catalog.** Away from start-up and faults, none of about 400 confirmations came over 150 ms later than its coordinator's median
  (84 to 224 ms). One retransmission would fit before the deadline. A catalog member behind a link with 1% loss was not measured.
- **Clients' streams.** In 0.8% of 16,776 cases a client's answers for a beat came over 150 ms later than usual while other clients' did
  not. The worst was 0.64 s old, and an answer may be 1.2 s old before the last one expires. By the first table, a client behind 1% loss
  would get about one beat in fifty up to 0.7 s late.

## Wrong guesses

- That a copy beside the stream would be enough. It is as fast, but pays for every frame twice before any parity.
- That parity alone could go beside the stream. TCP withholds everything after a lost packet, so there is nothing to combine it with.
- That loss was the whole problem. At 0.1% with Cubic, every partial was over 100 ms late.
