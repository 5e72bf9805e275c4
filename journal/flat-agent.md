# A flat agent

## The problem

A replay of 60,000 agents with labelled series took 8 cores and allocated 2.9 GB a second. A prototype that leaves out doubt, new keys and limits takes 0.12.

## What each change gained

One thread drove 1,500 stores with the bench's series and 30 of its expressions, under the fleet's JVM options, on a new seed. The loop was not kept.
Each figure is for one agent and one beat, and is the median of three alternate runs. The machine was very busy: runs of one commit differed by up to 32%, and a quieter hour gave about half these times.

| commit | change | evaluating, µs | reporting, µs | garbage, KB | live, KB |
| --- | --- | --- | --- | --- | --- |
| f152507e | the start | 388 | 108 | 104 | 341 |
| bc7a9228e | [the recording](agents-remember.md), here of 90 s | 440 | 124 | 103 | 412 |
| e5a526245 | Results go to the wire as rows of numbered keys. | 338 | 35 | 63 | 404 |
| 51c07c5cb | A usual rise or sum makes no object, rounding has no branch, and a leaf copies nothing. | 274 | 37 | 44 | 370 |
| 842e50366 | A window with matchers borrows from the one over its whole metric. | 209 | 34 | 41 | 317 |
| 53cfb45c1 | Buckets are subtracted in place, and a series that stays keeps its group. | 205 | 33 | 17 | 310 |
| 1b32a3f67 | A rate whose span is in doubt is a product, and exact sums skip the rounding. | 169 | 32 | 16 | 317 |

That is 2.5 times less time and 6.6 times less garbage, with the recording added. **It is still about twenty times the floor** of 9 µs.
Before the last change, four agents that stayed in the cache took 72 µs to evaluate, where 1,500 took 111 to 171. The profile is flat, and we count about fifty objects on one expression's path.
The next large gain needs all of an agent's nodes in a few arrays, which is a rewrite of the graph. What garbage remains is from series that come and go, the recording's growth, and operators between two metrics.

## Sharing a window among matchers

| option | outcome |
| --- | --- |
| **chosen:** borrow only where some query has the whole metric's window anyway | It never takes more memory than before. |
| Always keep the whole metric's window. | It lost by arithmetic: a query of one series in 5,000 would take a sixth of the agent's memory. |
| Refill from the recording when the lender goes. | It lost by argument: a passing question could make a standing query wait. The borrower takes a copy instead. |

We first let any full window lend. A test that compares a borrower with a store of its own then failed: a lender that an excluded series had made start again no longer knew of a series that was away.
A lender must now know all that its borrower does.

## In real processes

In a fleet that was short of processor time, a third of the samples were in obeying orders, each of which hashed every expression four times. An order now hashes only what it adds.

Another profile gave 31% to one division. Its frames were interpreted, as were 44% of all samples in a second profile. Both recordings were attached to running processes,
which seems to discard their compiled code on JDK 17, as it will have in the profile of orders too. Start a recording with the process.
