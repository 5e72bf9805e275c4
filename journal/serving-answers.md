# Serving answers without delaying a beat

## The problem

All of a beat's answers appear within a few milliseconds: 5,000 of them, and 50,000 in the largest workload, for 400
streams. The thread that makes them had 550 ms for each beat, and no client may take any of that. A client that stops
reading must cost a bounded amount of memory, and must not be sent an answer that has expired.

## What was chosen

The API has one event loop of its own. The coordinator's thread hands it a list, and that is all. One loop, rather than
several, means that streams need no locks, and that a stream's first answers and the later ones come by the same queue,
so none is missed or seen out of order. Replies that grow with the cluster are encoded by two workers.

A stream hands its socket one piece of 64 KiB at a time. The rest waits in a map by query, where a newer answer replaces
an older one, and expiry is judged as each piece is made. Bytes in a socket's buffers cannot be recalled, so an answer
can still arrive stale; that is why it carries `expires_us`. Hanging up on a client whose piece is late would not have
recalled them either, so it was not built. A stream that takes nothing for two minutes is closed.

The history is one ring for all queries, with each point linked to its query's last. A ring for each query would have to
be resized whenever their number changed. This was decided by argument.

## Measured

One coordinator in a 512 MB heap, on loopback, on a 32-core machine that was busy with other work (load about 28). One
run of each, 8 to 11 s a row. There were 400 streams, and a write every 20 ms. The queries had no members, so this
measures the API and not the fleet. Ages are from the answer's timestamp until a Python client had read it.

| queries | also | age p50 | age p99 | longest gap in heartbeats | write p99 |
| --- | --- | --- | --- | --- | --- |
| 5,000 | nothing | 26 ms | 40 ms | 272 ms | 17 ms |
| 5,000 | 8 watches of everything that never read | 25 ms | 48 ms | 281 ms | 34 ms |
| 5,000 | and 30 connections reading lists, scrapes and status without a pause | 30 ms | 80 ms | 292 ms | 40 ms |
| 50,000 | nothing | 129 ms | 191 ms | 403 ms | 112 ms |
| 50,000 | the 8 watches | 205 ms | 255 ms | 541 ms | 210 ms |
| 50,000 | and the 30 connections | 302 ms | 340 ms | 509 ms | 321 ms |

The live heap was then 31 MB and 189 MB. After a SIGSTOP of 4 s just past a beat, no stream showed an expired answer.

So at 5,000 queries a slow client is not noticed. At 50,000 each watch of everything adds about 10 ms a beat for
everyone, whether or not it reads, and a write can wait behind a whole batch. Clients give up after 800 ms without a
heartbeat, so a machine half as fast would be close to that. The next step would be to pass a large batch on in slices.

## What failed

- **Reading an answer from the local catalog.** At first only a 404 was checked with the quorum, to make polling cheap.
  In 2 of 52 runs of the API's tests, one coordinator then answered for a query whose deletion the other had just
  acknowledged. Every such read now confirms the catalog first. Reads that come together share one confirmation.
- **Weighing a watch of everything when it opens.** One opened on an empty catalog weighed nothing for ever. Its weight
  now follows the number of queries.
