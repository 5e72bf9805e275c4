# How a client knows that an answer has expired

## The problem

An answer expires at a time on the coordinators' clocks. The client has to act on that when it has no coordinator left,
and when the answer spent seconds in a socket's buffer because either end was paused.

## Options

The first three were ruled out by argument, and not built.

| way | where it is silently wrong |
| --- | --- |
| compare with the client's wall clock | on any machine whose clock is behind |
| count 3 s from arrival | after a pause, when old answers arrive as new |
| take the last heartbeat's time as "now" | the same: the heartbeats sat in the same buffer |
| **take the first heartbeat's time as read when the request was sent** | nowhere, given clocks that drift by under 200 ppm |

The chosen way gives an upper bound on the coordinator's clock, because it cannot have read its clock before we asked.
Its price is that answers expire early by the time the connection took to open, plus the allowance for drift. There is
650 ms to spare (3 s, less a beat of 1.8 s, less the 550 ms by which the next answer was then out). So when a heartbeat shows
that the bound has become more than 400 ms loose, the client opens a new stream and starts afresh. That one rule covers a
slow start, half an hour of drift, and a stream that has fallen behind.

A single read has no heartbeat, and HTTP's `Date` is only good to a second. Hence the `Leeway-Now-Us` header.

## Streams are replaced, never edited

Failing over, changing the watched queries and taking a new reading of the clock are one operation in the Java client:
open a second stream, and switch at its first heartbeat. Each stream starts with the current answers, and the client
drops what it has already shown, so the coordinator needs no sessions. The client sends no `Last-Event-ID`: one
timestamp for a whole stream would hold back the answer of a query that is a beat behind another.

## Measured

One run on a busy 32-core machine: 400 Java clients in one process, 5,000 answers each 1.8 s, from three scripted servers
on loopback. The script was not kept; `leeway bench` runs the same clients against real coordinators.

| | |
| --- | --- |
| from the beat to the listener | median 7 ms, worst 19 ms, the server's sending included |
| cost | 0.13 cores and 10 threads, in the first half minute |
| all 400 served by another, after SIGSTOP | 829 ms |
| the same after SIGKILL | 107 ms |
| answers withdrawn during either move | 0 |
