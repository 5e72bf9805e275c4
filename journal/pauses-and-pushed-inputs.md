# Pauses and pushed inputs

## The problem

[The audit](audit-daemons.md#findings) found a StatsD rate of 1,350 where the truth was 1,000, one window after its daemon had been paused for 3.53 s.
One thread read the socket and another took samples, so the first sample after a pause could miss the backlog, which then counted as later.

To reproduce it, `StatsdInput` ran alone in a process, was sent 1,000 datagrams a second, and was stopped with `SIGSTOP` for 3.53 s. Each row is one run.

| datagrams | what was read | before | after |
| --- | --- | --- | --- |
| small | `rate(hits[10s])`, and the same of a timer's count | 1,352 for one sample | 1,000 |
| small | a gauge made by `rates.NAME` | 4,518, and too high for five samples | 1,000 or 1,001 |
| 4 KB, so that the socket overflowed | `rate(hits[10s])`, and the timer's | 1,098 for one sample | unknown, and then 1,000 |
| 4 KB | `rates.NAME` | 1,984, and too high for five samples | unknown, and then 999 or 1,000 |

The fault is wider than that. An agent took what it had not heard for what had not been sent, though it had not been listening.

| relative | what it gave |
| --- | --- |
| A pause comes between a sample's time and the reading of its totals. | The sample has too much. |
| A StatsD gauge waits in the socket. | It counts as fresh, though its sender may have died meanwhile. |
| The kernel drops a change to a gauge, such as `+1\|g`. | The gauge is wrong until it is next set. |
| A pause falls between two requests of an OTLP collection. | The collection was taken to be over: a rate of 0, where the truth was 10. |
| A pause outlasts `forget_after`. | The senders' series were taken to be gone. |
| An OTLP sender gives up during a pause of 30 s, which a long window bridges. | 8.5, where the truth was 10. |

OTLP's deltas do not have the first fault itself, since their windows are measured on the sender's clock.

## The choice

- **The sampler empties the socket itself,** and the sample's time is the instant at which it was found empty. The totals are then exactly those of that instant.
- **A line has a span of arrival,** from when the socket was last empty until it was read. Silence is counted from the start of the span, and forgetting from its end.
- **Each sample reads the socket's count of drops** in `/proc/net/udp`. After a drop the input starts again as a new agent does.
  That is costly, since every series of the server is unknown for `max_silence`. But a lost datagram may have had any metric.
- **OTLP has no one socket to empty,** so a timer notices pauses of 0.3 s or more. The wait for the rest of a collection starts again after one. After one
  that is longer than `max_silence`, every sender must be heard again and the windows start again.

These lost by argument alone:

- Skipping the first sample after a late one misses a receiver that is only behind, and a pause that is shorter than the interval.
- The kernel's own time for each datagram (`SO_TIMESTAMP`), and its count of drops (`SO_RXQ_OVFL`), cannot be had from Java 17.
- Guessing at drops from the backlog's size needs the kernel's overhead for each datagram, which depends on the network driver.

## What remains

- Only Linux tells of drops. Nothing tells of a datagram that is lost before the socket.
- A page, a log or the host's counters are stamped when their reading begins. A pause of less than an interval just then skews one step of a rate, as a slow exporter does.
- The cost of the two timers and of reading `/proc` was not measured. That table is long on a host with very many UDP sockets.

`StatsdInputTest` and `OtlpTest` have the cases.
