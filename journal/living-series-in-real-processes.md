# The first runs of living series in real processes

Both are `./leeway bench --series --living --queries 5000`, with 1,000 customers' alerts besides, on one machine of 32 cores. Other work took some of the cores, above all at the start.
They were made halfway through the work on the [flat data path](flat-data-path.md), to find the bottleneck, and are no measure of its result.

## 60,000 servers, seed 22001: it never got started

The load average was 117. After 190 s only half of the queries had been put, so the run was ended.

| role | cores | what it did |
| --- | --- | --- |
| fleet, in 16 processes | about 19 | Each compiled for itself, and a fifth went to the collector. |
| relays | about 7 | Half was digests. |
| coordinators | about 3 | They stood down 16 times for want of the catalog. A quarter of the samples were reading and applying digests. |
| clients | 2 | Nearly all was TLS handshakes, since late heartbeats made the watches reconnect. |

Puts were refused as "too many of this token's large requests", and retried. So overload fed itself, through clients this time. Reconnecting has been limited since, and the pacing of puts changed.

## 20,000 servers, seed 22002, with a warm-up of 100 s

There was no offence. 91% of the answers were usable, reports were 12%, and the age was 0.76 s at the median. The bench failed the run, since its players fell 0.5 s behind.

| role | cores | of those, collecting and compiling | allocated |
| --- | --- | --- | --- |
| coordinators | 5.7 | 2.1 | 970 MB/s |
| relays | 3.9 | 0.9 | 350 MB/s |
| fleet | 5.7 | 0.7 | 570 MB/s |

**A mistake.** A flight recording was attached to one process of each role as the measured part began. That seems to have thrown away their compiled code: 44% of the fleet's samples were interpreted, and 5,000 servers fell silent at that moment.
Start a recording with its process instead.

The profiles still named work that a living fleet repeats at every beat: measuring each grouped query in every roster (7% of a coordinator's thread), finding its share of the queries (8%), and rebuilding a relay's columns (16% of a relay).
