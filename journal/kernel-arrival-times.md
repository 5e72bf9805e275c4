# The kernel times each report

## The problem

In real processes `kestrel`'s sources sent 12.0% of streaming, where one datagram a beat is 11.1% and the target is 11.4%. Counters in the relays, which were not kept, showed what the rest was.
Half of the reports were read over 2 ms after they were sent, and a third over 15 ms after, because the relay's thread was waiting for a core or for its collector.
A relay [cannot tell](covers-and-clocks.md) a late report from a lagging clock, so it asked for many again. And an agent whose round trip was slow asked the time again at the next beat.
All those datagrams fell inside the burst, took 15% of the relays' time, and made the other reports later still.

## Options

| option | result |
| --- | --- |
| Time all that wait before handling any | [Done before](waking-less.md). It does nothing for a thread that is not running. |
| A thread that only reads and times | It waits for a core and for the collector too. Not built for relays. |
| Collect garbage between bursts | Java cannot ask for a young collection, and pauses made only a third of the late reports. Not built. |
| A wider spread of the reports | It would be tuned to one machine, and would shorten the time for asking again. Not built. |
| **Ask Linux when it received the datagram** | Java has no call for it, so JNA makes one `ioctl` for each datagram (`KernelStamps`). Elsewhere a datagram is timed as it is read. |

The kernel's stamp is of its wall clock, and an arrival that seems earlier than it was could hide an agent's lag. So `ArrivalTimes` never subtracts the stamp from the process's own wall clock, which a tool such as libfaketime may have moved.
It keeps the least difference between a read and its stamp since the last step of the wall clock, and takes only the excess over that for a wait.

## Measured

`kestrel` as real processes on four cores of a busy machine, one run each. The first four rows are of 14,000 sources before and 8,000 after, and the last two of 8,000 in both. The run after had two coordinators, and not four.

| | timed as read | timed by the kernel |
| --- | --- | --- |
| reports that seem over 15 ms late | 35% | 0.06% |
| reports that are dated again | 6% | 0.001% |
| reports that get an order for the time | 17% | 2.8% |
| reports that are asked for again as overdue | 0.7% | 0.4% |
| sources send, % of streaming | 12.04 | 11.39 |
| all messages, % of streaming | 15.79 | 12.86 |

A wait in the socket now costs nothing but its own length, so in a burst the socket is read every 4 ms, and not every 2. That was not measured by itself.

## A wrong guess

We took all of the excess for late reports. A replay, which has none, still sent 0.2 to 0.3 points for [second instants](far-clocks.md), because an agent with a declared clock covered 15 ms with every reading.
With the usual cover, a replay of 14,000 sources had no second instants at all: sources sent 11.31 and not 11.51, and reports were 1.42 and not 1.51.
Replays of 60,000 (seed 316) gave 11.53 against 11.83, and 1.80 against 1.91, with other changes between them. Their 30 s hold 17 beats, whose reports alone are 11.33.
