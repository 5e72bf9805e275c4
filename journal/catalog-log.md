# The catalog is a log

## The problem

Every coordinator must hold the same queries, roster and ownership of zones, and must be able to prove, once a beat,
that its copy is the latest. A cold start enrols 60,000 sources and 5,000 queries within seconds. That proof is in
the path of every answer: a bounded answer expires 1.2 s after the next beat, so a catalog that stalls for longer
leaves every client without one.

## Why a log, and not a node for each thing

This was decided by argument; the tree was not built.

- With a node for each query and source, "I have the latest" is a statement about 65,000 watches. With a log it is
  one number.
- Rules that span things (a query needs its metric; a retried write must not undo a later one) would each need a
  transaction with retries. In a fold over a log they are ordinary code, and the same code runs in the simulation.
- One entry carries a batch of commands, so a cold start takes few quorum writes.

An entry is a sequential node. The leader does the numbering, so writers neither collide nor leave gaps. A confirm is
a write to the entries' parent. Its reply gives the number of entries committed before it, so it takes one round
trip, and it is true whichever member or session carried it. (It is now [a write elsewhere and a read](many-queries.md#what-was-mended), in the same one round trip.)

## Why not Curator

The waits in this section now [follow round trips](far-catalog.md).

The plan was one Curator session. This is how long a write that needs a quorum was held up after a fault, in
milliseconds, with three member processes on loopback under a write load:

| fault | Curator 5.9, one 4 s session (24 samples): median | worst | a session on every member (8 faults): median | worst |
| --- | --- | --- | --- | --- |
| leader killed | 780 | 2,947 | 325 | 799 |
| leader paused | 3,176 | 4,103 | 856 | 1,097 |
| follower killed | 10 | 1,009 | 12 | 40 |
| follower paused | 9 | 3,696 | 12 | 29 |

A client cannot tell a paused member from a slow one until most of its session timeout has passed, a shorter
session does not outlive an election, and the client sleeps before it reconnects. But our sessions own nothing,
entries never change, and every request may be repeated. So `ZooKeeperLog` keeps a session on every member, sends a
request to the next one after 100 ms, and replaces a broken session as soon as its member serves again. That left
Curator with nothing to do.

The last row flatters us: requests go to whoever answered last, and in these runs that was never the paused follower.
When it is, the cost is the 100 ms.

Members tick every 100 ms and give up on each other after 600 ms. With ZooKeeper's fixed 200 ms for an election, a
paused leader then fits in the 1.2 s. Other values were not tried. A user's own ensemble has its own timing, and with
ZooKeeper's usual settings a paused leader costs 10 s.

## Speed

Three `leeway catalog` processes on one disk, on a 32-core machine that was busy with other work. Four clients each
keep one request in flight. Two runs of 8,000 requests:

| | a second | median | p99 |
| --- | --- | --- | --- |
| 1 KB entry, from append to delivery | 680 to 770 | 3.9 to 4.3 ms | 15 to 27 ms |
| confirm | 690 to 850 | 3.3 to 3.4 ms | 19 to 34 ms |

A new reader caught up on 16,000 such entries in 1.4 s, or in 0.1 s from their snapshot (which compresses unusually
well). `LogBenchmark`, among the module's tests, repeats the stalls and the latencies. Its members run without the
optimising compiler and snapshot very often, so its latencies are about half as long again.

## Limits

- Sequential nodes are numbered with 31 bits. A catalog ended after 2.1 billion entries, and now [goes on under another node](bugs/bug-120-end-of-the-log.md).
- An append that takes over 100 ms is sent through another member too, and may then be in the log twice.
- The catalog's ports had neither authentication nor encryption. They now use [mutual TLS](tls-and-rotation.md).
