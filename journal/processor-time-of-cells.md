# The processor time of cells

## The problem

With [cells](cells.md), `kestrel`'s coordinators and relays took 2.6 cores, against 1.7 at `fa388a0`. The target is 1.
**The changes below won back 5% to 10% of it, so both figures are still missed.**

## The profile

async-profiler on the real processes at `d4d10a57`, for 28 s after the warm-up, on a busy machine. Shares are of each role's whole time.

| relays | share | coordinators | share |
| --- | --- | --- | --- |
| receiving, opening and filing datagrams | 24% | estimates and notices | 14% |
| making and sending digests, a seventh of it for probes | 21% | the collector, most of it G1's refinement of cards | 13% |
| waking, and reading links | 16% | the compiler | 12% |
| estimates and notices | 16% | planning | 10% |
| the collector | 7% | reading digests, and summaries | 11% |
| reading key files, with 272 relays in a process | 3% | evaluating queries | 8% |
| the compiler | 2% | heartbeats to relays and clients | 8% |

As [before](processor-time.md), no method is large. We take most of the time to be cache misses, since it falls on the first read of each object.

## What we changed

In one run, half of the processes had the changes. Each figure is the samples of two processes.

| change | where it shows | without | with |
| --- | --- | --- | --- |
| A source's tracked values are in an array, and a zone's groups in a list | reviewing a zone, and following a plan | 1,203 | 610 |
| Agents share one list of gauges, whose names are interned, and counts of orders are in an array | handling datagrams | 2,273 | 1,658 |
| A gauge's tally decodes no expressions, and a layout's equal questions are one object | making digests | 3,013 | 2,358 |
| A term whose rule has not changed leaves its subjects alone | planning terms | 557 | 322 |
| A zone's subjects are indexed by source | taking in moves | 369 | 215 |
| | G1's refinement | 1,593 | 1,187 |
| | whole relays | 15,509 | 13,292 |
| | whole coordinators | 15,133 | 14,615 |

The relays with the changes also spent 9% less on opening datagrams, which did not change, so their true gain may be as low as 5%.
The coordinators with the changes spent more in the compiler, 2,179 against 1,671, which we cannot explain. A replay of 9,600 sources prints the same before and after.

Whole runs showed nothing, since the machine's load average was 20 to 50. The bench failed two runs with the changes, whose replay fell behind.

## What we left out

| tried | result |
| --- | --- |
| No concurrent refinement (`-XX:-G1UseAdaptiveConcRefinement -XX:G1ConcRefinementGreenZone=1000000`) | Coordinators' collectors took 0.13 cores against 0.25, but a quarter more of that fell in pauses. Later JDKs dropped these flags |
| `-XX:MaxInlineLevel=5`, alone and with still less inlining | In a replay the compiler took 8% and 29% less, and the whole process no less |
| Sharing questions on the wire | It shares them only within one plan, so the layout does it instead |

We had expected shared questions to speed up `Layout.numberOf`, which is 1.5% of a coordinator. They did not.
